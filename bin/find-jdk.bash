# shellcheck shell=bash
# Sourced by the scripts beside it. Exports JAVA_HOME as a JDK 25 or later, or exits with advice.

readonly REQUIRED_JAVA_VERSION=25

# Reads the JDK's release file, which is faster than starting a JVM to ask for its version.
is_supported_jdk() {
  local version
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} >= REQUIRED_JAVA_VERSION))
}

export_java_home() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<MESSAGE
tutti: JDK $REQUIRED_JAVA_VERSION or later is required, and none is in JAVA_HOME, PATH, /usr/lib/jvm, /opt or SDKMAN.
Install one, for example with 'apt install openjdk-$REQUIRED_JAVA_VERSION-jdk-headless' or from https://adoptium.net,
and set JAVA_HOME to its directory.
MESSAGE
  exit 1
}

require_maven() {
  command -v mvn >/dev/null && return
  echo "tutti: building requires Maven 3.8 or later, and 'mvn' is not in PATH. Install it with 'apt install maven'." >&2
  exit 1
}

export_java_home
