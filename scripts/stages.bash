# Runs named stages, each with a log of its own in $logs. Every stage runs, so that one run shows all that is wrong.
# shellcheck disable=SC2154 # The script that imports this sets logs.

begin_stages() { rm -rf "$logs" && mkdir -p "$logs"; }

# stage NAME COMMAND...: prints the log whole when the stage ends, so that stages side by side do not mix their lines.
stage() {
  local name=$1 verdict=passed TIMEFORMAT='%0R s, and %0U + %0S s of CPU'
  shift
  { time "$@" >"$logs/$name.log" 2>&1 </dev/null; } 2>"$logs/$name.time" || { verdict=FAILED && echo "$name" >>"$logs/failed"; }
  echo "== $name $verdict in $(cat "$logs/$name.time")" | tee -a "$logs/summary" >>"$logs/$name.log"
  cat "$logs/$name.log"
  [ $verdict = passed ]
}

# beside COMMAND...: runs it in the background, unless the machine is too small for that.
beside() { if ((cores >= 16)); then "$@" & else "$@" || true; fi; }

# Waits for every stage, lists them, and fails if one did.
end_stages() {
  wait
  echo && cat "$logs/summary"
  [ ! -s "$logs/failed" ] || { sed "s|.*|FAILED: & (see $logs/&.log)|" "$logs/failed" >&2 && false; }
}

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
