# shellcheck shell=bash disable=SC2034
# Sourced from the repository's root by the scripts that remove one piece of code at a time from a copy of the build,
# and run the test that must then fail. The arguments name the removals wanted, and `status` gathers their verdicts.

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git ls-files -z | xargs -0 cp --parents -t "$work"
cd "$work" || exit
mvn -B -q -Dquick test-compile org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath \
  -Dmdep.outputFile=target/classpath >&2
wanted=" $* "
status=0

# [of=MODULE_OF_THE_CLASS] removal NAME MODULE TEST CLASS CODE REPLACEMENT
removal() {
  [ "$wanted" = "  " ] || [[ $wanted == *" $1 "* ]] || return 0
  local copy verdict="did not run" module=${of:-replica}
  local classes=$module/target/classes intact=intact-$module
  [ -d "$intact" ] || cp -r "$classes" "$intact"
  copy=$(basename "$4").java
  cp "$module/src/main/java/meridian/$module/$4.java" "$copy"
  scripts/replace-code "$copy" "$5" "$6" || { echo "$1,$3,does not fit $4"; status=1; return; }
  "$JAVA_HOME/bin/javac" -proc:none -nowarn -cp "$intact:protocol/target/classes:$(cat "$module/target/classpath")" -d "$classes" "$copy"
  mvn -B -Dquick -Dmaven.main.skip -Dmaven.compiler.useIncrementalCompilation=false \
    -pl "$2" -am test -Dtest="$3" -Dsurefire.failIfNoSpecifiedTests=false >out 2>&1 || true
  if grep -q 'Tests run: [1-9]' out; then verdict=passes; fi
  if grep -q 'Tests run:.*FAILURE!' out; then verdict=fails; else status=1; fi
  cp -r "$intact/." "$classes"
  echo "$1,$3,$verdict"
}

echo "removal,test,without_it"
