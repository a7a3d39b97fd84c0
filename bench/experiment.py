#!/usr/bin/python3
"""Runs one cluster benchmark while the variants take turns, and prints a summary. Not for release.

usage: experiment.py 'VARIANT VARIANT...' BENCH_ARGUMENT...
"""
import collections, json, os, re, statistics, subprocess, sys, tempfile, time

env = dict(os.environ)
directory = env.get("OUT") or tempfile.mkdtemp()
variants = sys.argv[1].split()
env["TUTTI_EXPERIMENT"] = directory + "/experiment"
heap = env.get("HEAP", "4g")
env["TUTTI_JAVA_OPTIONS"] = f"-Xms{heap} -Xmx{heap} -XX:+AlwaysPreTouch " + env.get("JAVA", "") + (f" -Xlog:safepoint:file={directory}/sp-%p.log:tm" if env.get("WATCH") else "")


def set_variant(text):
    with open(directory + "/next", "w") as file:
        file.write(text)
    os.rename(directory + "/next", env["TUTTI_EXPERIMENT"])


set_variant(variants[0])
if os.path.exists(directory + "/report.json"):
    os.remove(directory + "/report.json")
command = ["taskset", "-c", env.get("CLIENT", "24-31"), "bin/tutti", "cluster", "bench", "--cpus", env.get("CPUS", "0-7:8-15:16-23"),
           "--heap-size", heap, *env.get("CLUSTER", "").split(), "--", *sys.argv[2:], "--read-back", "none", "--json", directory + "/report.json"]
process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
used, lines = [], []
for line in process.stdout:
    lines.append(line)
    if re.match(r"(warm-up|steady|healthy|outage|catch-up|converged|\S+) +\d+ +\d+ +[\d.]+/", line):
        used.append(variants[len(used) % len(variants)])
        set_variant(variants[len(used) % len(variants)])
open(directory + "/output.txt", "w").writelines(lines)
if not os.path.exists(directory + "/report.json"):
    sys.exit("".join(lines[-15:]))
report = json.load(open(directory + "/report.json"))
windows = [(w, v) for w, v in zip(report["windows"], used) if w["phase"] != "warm-up"]


def shorten(cause):
    cause = re.sub(r"^\d+\.\d+\.\d+\.(\d+) ", r"\1", cause)
    for long, short in [("client ", "c"), (" thread", ""), (" of the log", "L"), ("late wakeup", "late"), ("log sync", "sync"), ("suspended", "susp"),
                        ("preempted", "pre"), ("no stall", "-"), ("background step ", "B:"), ("task ", "T:"), ("cold code ", "C:")]:
        cause = cause.replace(long, short)
    return cause[:20]


def format_causes(seconds, count, merges_nodes=False):
    sums = collections.Counter()
    for second in seconds:
        for cause, percent in second["cause_percents"].items():
            sums[shorten(cause).lstrip("0123456789") if merges_nodes else shorten(cause)] += percent / len(seconds)
    return " ".join(f"{cause}={percent:.0f}" for cause, percent in sums.most_common(count) if percent >= 5)


def list_seconds(window):
    return [s for s in report["seconds"] if 0 < s["end_seconds"] - 0.5 - window["start_seconds"] < window["duration_seconds"]]


print(" ".join(sys.argv[2:]).replace("--", "")[:110])
if len(variants) > 1:
    groups = collections.defaultdict(list)
    for window, variant in windows:
        groups[window["phase"][:3], variant].append(window)
    for (phase, variant), group in sorted(groups.items(), key=lambda item: (item[0][0], variants.index(item[0][1]))):
        if phase in ("cat", "con"):
            continue
        median = lambda f: statistics.median(map(f, group))
        print(phase, variant, "p50 %.2f" % median(lambda w: w["reads"]["p50_millis"]), "r", "/".join("%.1f" % w["reads"]["p99_millis"] for w in group),
              "w", "/".join("%.1f" % w["writes"]["p99_millis"] for w in group), "%.0fus %.0fk" % (median(lambda w: w["server_cpu_micros"]), median(lambda w: w["operations_per_second"] / 1e3)),
              "st%.1f" % max(w["steal_percent"] for w in group), format_causes([s for w in group for s in list_seconds(w)], 3, True))
else:
    print(variants[0])
    phases = collections.defaultdict(list)
    for window, _ in windows:
        phases[window["phase"]].append(window)
    for phase, group in phases.items():
        print(phase[:4], "@%.0f" % group[0]["start_seconds"], " ".join("%.1f/%.1f" % (w["reads"]["p99_millis"], w["writes"]["p99_millis"]) for w in group),
              "%.0f/%.0fus" % (group[-1]["server_cpu_micros"], group[-1]["client_cpu_micros"]), "st%.1f" % max(w["steal_percent"] for w in group),
              format_causes([s for w in group for s in list_seconds(w)], 5, True))
    seconds = [s for w, _ in windows for s in list_seconds(w)]
    for second in sorted(sorted(seconds, key=lambda s: -s["p99_millis"])[:int(env.get("WORST", 12))], key=lambda s: s["end_seconds"]):
        print("%.0f %.1f" % (second["end_seconds"], second["p99_millis"]), format_causes([second], 4))
print({name[:7]: round(value, 1) for name, value in report["results"].items() if name.endswith("seconds")}, "passed" if report["passed"] else
      [condition[:70] for condition in report["unmet_conditions"] if not condition.startswith("p99")], report["violations"]["counts"] or "")
events = {line.split()[1]: int(line.split()[2]) / 1e3 for line in lines if line.startswith("EVENT")}
tasks = collections.defaultdict(list)
stalls = [line.rstrip("\n").split(" ", 6) for line in lines if line.startswith("STALL")]
if "kill" in events and int(env.get("TASKS", 8)):
    for _, address, start, duration, thread, cause, task in stalls:
        time = int(start) / 1e6 - events["kill"]
        if cause in ("TASK", "COLD_CODE", "BACKGROUND_STEP") and time > -10 and not address.endswith(".3"):
            tasks[cause[0] + ":" + task[:18]].append((int(duration) / 1e3, time))
    print("; ".join("%s %dx%.0f max%.0f@%.1f" % (name, len(each), sum(d for d, _ in each), *max(each))
                    for name, each in sorted(tasks.items(), key=lambda item: -sum(d for d, _ in item[1]))[:int(env.get("TASKS", 8))]))
if env.get("WATCH") and "kill" in events:
    samples = [line.split() for line in open(env["WATCH"])]
    os.rename(env["WATCH"], directory + "/watch.txt")
    survivors = {s[1] for s in samples if int(s[0]) / 1e3 < events["kill"]}
    end = events["kill"] + sum(w["duration_seconds"] for w, _ in windows if w["phase"] != "healthy")
    groups = collections.defaultdict(list)
    for millis, pid, state, *frames in samples:
        if pid in survivors and events["kill"] - 5 < int(millis) / 1e3 < end:
            own = [".".join(f.split(".")[-2:]).replace("lambda$", "") for f in frames if f.startswith("dev.tutti") and "$$" not in f and ".runtime." not in f]
            top = ".".join(frames[0].split(".")[-2:]) if frames else ""
            key = "R " + " ".join(own[-int(env.get("DEPTH", 2)):][::-1]) if state[0] == "R" else state[:22] + " " + top + " " + " ".join(own[:1])
            groups[key].append(int(int(millis) / 1e3 - events["kill"]))
    for key, times in sorted(groups.items(), key=lambda item: -len(item[1]) * (1 if item[0][0] == "R" else 2))[:int(env.get("STACKS", 8))]:
        print(len(times), key[:int(env.get("WIDTH", 80))], " ".join("@%d:%d" % pair for pair in collections.Counter(times).most_common(4 if key == "R " else 1)))
    import glob
    pauses = [(int(m[3]) / 1e6, int(m[1]) / 1e3 - events["kill"], m[2]) for pid in survivors for name in glob.glob(f"{directory}/sp-{pid}.log") for line in open(name)
              if (m := re.search(r'(\d+)ms.*Safepoint "(\w+)".*Total: (\d+)', line)) and events["kill"] - 5 < int(m[1]) / 1e3 < end]
    print("safepoints", len(pauses), " ".join("%.1f@%.1f%s" % (p[0], p[1], p[2][:8]) for p in sorted(pauses)[::-1][:5]))
if "restart" in events and "--keep" in env.get("CLUSTER", ""):
    import datetime
    for line in open(env["CLUSTER"].split("--directory ")[1].split()[0] + "/tutti-bench/node3/log"):
        if line[:2] == "20" and "life-cycle" in line and (at := datetime.datetime.fromisoformat(line.split()[0]).timestamp() - events["restart"]) > 0:
            print("%.1f" % at, line.split(" - ")[1][:22].strip(), end="; ")
