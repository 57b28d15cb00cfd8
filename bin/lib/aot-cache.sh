# shellcheck shell=bash disable=SC2154,SC2034 # The caller sets build_directory and reads the results.
# Sourced after launch.sh. The JVM's ahead-of-time caches; see journal/launchers.md.

# Sets $command_class_path, and $node_class_path, which adds the libraries that only servers and genesis
# use: the JVM opens every jar on its first search for a service. A cache needs its class path as a prefix.
set_class_paths() {
  local jar server_jars='' LC_COLLATE=C
  command_class_path=
  for jar in "$build_directory"/lib/*.jar; do
    case ${jar##*/} in
      netty-* | rocksdbjni-* | lz4-* | zstd-* | prometheus-* | bc*) server_jars+=:$jar ;;
      *) command_class_path+=${command_class_path:+:}$jar ;;
    esac
  done
  node_class_path=$command_class_path$server_jars
}

# Sets $aot_cache to the file for this JDK and the content of every jar. It may not exist.
# Before 25.0.4 the JVM would run a cached class after its jar changed.
# Usage: locate_aot_cache NAME CLASS_PATH
locate_aot_cache() {
  local jars key
  IFS=: read -ra jars <<<"$2"
  find_jdk java
  key=$(cksum "$JAVA_HOME/release" "${jars[@]}" | cut -d ' ' -f 1,2 | sha256sum)
  aot_cache=$build_directory/lib/$1-${key:0:16}.aot
  if [[ ! -f $aot_cache && ! -w $build_directory/lib ]]; then
    aot_cache=${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/tarnwell/${aot_cache##*/}
  fi
  # Later JVMs compare modification times, which a copy changes.
  touch --date=@1000000000 "${jars[@]}" 2>/dev/null || true
}

# Adds a cache to $java_options, or records it in the background so that nothing waits for it.
# Usage: use_aot_cache NAME CLASS_PATH
use_aot_cache() {
  locate_aot_cache "$@"
  if [[ -f $aot_cache ]]; then
    java_options+=("-XX:AOTCache=$aot_cache")
  else
    (renice -n 19 -p "$BASHPID" && record_aot_cache "$@") </dev/null >/dev/null 2>&1 &
  fi
}

# Tells a program that starts nodes where their cache is.
pass_node_cache() {
  locate_aot_cache node "$node_class_path"
  java_options+=("-Dtarnwell.nodeCache=$aot_cache")
}

# Records $aot_cache from a training run, once. A failed run leaves its log as $aot_cache.failed.
# Usage: record_aot_cache NAME CLASS_PATH
record_aot_cache() (
  [[ ! -e $aot_cache.failed && ${TARNWELL_SKIP_TRAINING:-} != "$1" ]] || exit 0
  mkdir -p "${aot_cache%/*}"
  exec 8>"$aot_cache.lock"
  flock --nonblock 8 && [[ ! -f $aot_cache ]] || exit 0
  scratch=$(mktemp -d)
  trap 'rm -rf "$scratch"' EXIT
  # With ten times the default thresholds, the cache omits methods that only a start calls. A node queues
  # all recorded methods at once, and the JVM scans the whole queue for each; see journal/node-jvm.md.
  java_options=("@$root/bin/lib/$1.options" "-XX:AOTCacheOutput=$aot_cache.partial"
    -XX:Tier3InvocationThreshold=2000 -XX:Tier3MinInvocationThreshold=1000 -XX:Tier3CompileThreshold=20000)
  # A node optimizes early only what the training optimized, so its compiler must keep up.
  [[ $1 != node ]] || java_options+=("@$root/bin/lib/shared-compiler.options" -XX:Tier4InvocationThreshold=2000)
  # A truncated cache would crash the JVM that maps it.
  if (TARNWELL_JAVA_OPTS='' exec_java "$2" "org.tarnwell.cli.${1^}Training" "$scratch" "$aot_cache") >"$scratch/log" 2>&1; then
    sync "$aot_cache.partial" && mv "$aot_cache.partial" "$aot_cache"
  elif (($? < 128)); then
    mv "$scratch/log" "$aot_cache.failed"
  fi
)
