# shellcheck shell=bash disable=SC2154 # launch.sh sets build_directory.
# Sourced by bin/tarnwell, after launch.sh.

# Adds the JVM's ahead-of-time cache to $java_options. If there is none for this build and JDK, records
# it in the background, once, so that no command waits for it.
# Sets $cached_class_path, with which the class path must start. It omits the libraries that only
# servers and genesis use, because the JVM opens every jar on its first search for a service.
use_aot_cache() {
  local directory=$build_directory file jar LC_COLLATE=C
  cached_class_path=
  for jar in "$build_directory"/lib/*.jar; do
    case ${jar##*/} in
      netty-* | rocksdbjni-* | prometheus-* | bc*) ;;
      *) cached_class_path+=${cached_class_path:+:}$jar ;;
    esac
  done
  [[ -w $directory ]] || directory=${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/tarnwell
  find_jdk java
  # The JVM accepts a cache only for the same JDK and the same modification times of the jars.
  file=$directory/command$(stat -L --printf '-%i-%Y' "$build_directory/lib/tarnwell-cli.jar" "$JAVA_HOME/lib/modules").aot
  if [[ -f $file ]]; then
    java_options+=("-XX:AOTCache=$file")
  elif [[ ! -e $file.failed ]] && mkdir -p "$directory" 2>/dev/null; then
    record_aot_cache "$file" </dev/null >/dev/null 2>&1 &
  fi
}

record_aot_cache() {
  exec 9>"$1.lock"
  flock --nonblock 9 && [[ ! -f $1 ]] || return 0
  renice -n 10 -p "$BASHPID" || true
  java_options+=("-XX:AOTCacheOutput=$1.partial")
  # A truncated cache would crash the JVM that maps it.
  if (TARNWELL_JAVA_OPTS='' exec_java "$cached_class_path" org.tarnwell.cli.StartupTraining) >"$1.log" 2>&1; then
    sync "$1.partial" && mv "$1.partial" "$1"
  elif (($? < 128)); then
    mv "$1.log" "$1.failed"
  fi
}
