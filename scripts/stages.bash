# Runs named stages, each with a log of its own in $logs. Every stage runs, so that one run shows all that is wrong.
# shellcheck disable=SC2154 # The script that imports this sets logs.

begin_stages() { rm -rf "$logs" && mkdir -p "$logs"; }

# stage NAME COMMAND...: prints the log whole when the stage ends, so that stages side by side do not mix their lines.
stage() {
  local name=$1 began=$SECONDS verdict=passed TIMEFORMAT='%0R s, with %0U + %0S s of CPU'
  shift
  { time "$@" >"$logs/$name.log" 2>&1 </dev/null; } 2>"$logs/$name.time" || { verdict=FAILED && echo "$name" >>"$logs/failed"; }
  echo "== $name began at $began s and $verdict in $(cat "$logs/$name.time")" | tee -a "$logs/summary" >>"$logs/$name.log"
  cat "$logs/$name.log"
  [ $verdict = passed ]
}

# beside COMMAND...: runs it in the background, unless the machine is too small for that.
beside() { if ((cores >= 16)); then "$@" & else "$@" || true; fi; }

# on FROM TO COMMAND...: keeps it to those of our cores that are counted from FROM to just before TO, on a large machine.
on() (
  if ((cores >= 16)) && command -v taskset >/dev/null; then
    taskset -cp "$(taskset -cp $BASHPID | awk -v from="$1" -v to="$2" '{
      ranges = split($NF, range, ",")
      for (r = 1; r <= ranges; r++) {
        ends = split(range[r], end, "-")
        for (core = end[1]; core <= end[ends]; core++) if (++seen > from && seen <= to) print core
      }
    }' | paste -sd, -)" $BASHPID >/dev/null
  fi
  "${@:3}"
)

# giving_way COMMAND...: runs it at a low priority. It is for use after `beside` or `on`, whose subshell it slows.
giving_way() {
  ((cores < 16)) || renice -n 10 -p "$BASHPID" >/dev/null || true
  "$@"
}

# Waits for every stage, lists them, and fails if one did.
end_stages() {
  wait
  echo && cat "$logs/summary"
  [ ! -s "$logs/failed" ] || { sed "s|.*|FAILED: & (see $logs/&.log)|" "$logs/failed" >&2 && false; }
}

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# As in build-dist, a build is too short for the optimising compiler. Runs of Maven that fetch the same file at once
# would also share its partial copy, unless they may not resume.
export MAVEN_OPTS="-XX:TieredStopAtLevel=1 -Daether.connector.resumeDownloads=false ${MAVEN_OPTS:-}"
