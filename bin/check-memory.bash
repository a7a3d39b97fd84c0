# Sourced by bin/tutti. The JVM allocates a fixed heap before the node's code runs, so under a lower memory limit the
# kernel would kill it without a message. The node itself warns if an overload can exceed the limit.

# An idle node needs about this much outside its heap.
min_native_mib=128

# Prints the machine's memory or the lowest hard limit of this process's cgroups, in MiB. $1 holds proc and sys.
get_memory_limit_mib() {
  local root=$1 limit_bytes controllers group file value
  read -r _ value _ <"$root/proc/meminfo"
  limit_bytes=$((value << 10))
  while IFS=: read -r _ controllers group; do
    case ,$controllers, in
      ,,) file=sys/fs/cgroup%/memory.max ;;
      *,memory,*) file=sys/fs/cgroup/memory%/memory.limit_in_bytes ;;
      *) continue ;;
    esac
    # A container may see its own cgroup at the mount point, and its path as on the host.
    for ((;;)); do
      if read -r value 2>/dev/null <"$root/${file%\%*}$group${file#*%}" && [[ $value =~ ^[0-9]{1,18}$ ]]; then
        limit_bytes=$((value < limit_bytes ? value : limit_bytes))
      fi
      [[ $group == */* ]] || break
      group=${group%/*}
    done
  done <"$root/proc/self/cgroup"
  echo $((limit_bytes >> 20))
}

# Exits if a heap of size $1, such as 8g, leaves the node too little memory to start. The JVM reports a malformed size.
require_memory_for_heap() {
  local root=${2:-} heap_mib limit_mib
  [[ -r $root/proc/meminfo && -r $root/proc/self/cgroup && $1 =~ ^([0-9]{1,15})([kKmMgG]?)$ ]] || return 0
  heap_mib=$((10#${BASH_REMATCH[1]}))
  case ${BASH_REMATCH[2]} in
    [gG]) heap_mib=$((heap_mib << 10)) ;;
    [kK]) heap_mib=$((heap_mib >> 10)) ;;
    "") heap_mib=$((heap_mib >> 20)) ;;
  esac
  limit_mib=$(get_memory_limit_mib "$root")
  if ((heap_mib + min_native_mib > limit_mib)); then
    echo "tutti: TUTTI_HEAP_SIZE=$1 does not fit the memory limit of $limit_mib MiB; give the heap at most half of it" >&2
    exit 1
  fi
}
