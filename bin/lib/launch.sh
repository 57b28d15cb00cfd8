# Sourced by the scripts in bin/, which set $root to the checkout or the unpacked archive.
source "$root/bin/lib/jdk.sh"

# The native libraries (cryptography, storage, TLS) are bundled for one platform.
require_platform() {
  if [[ $OSTYPE != linux-gnu* || $HOSTTYPE != x86_64 ]]; then
    exit_with_error "platform $OSTYPE/$HOSTTYPE is not supported. Use Linux on x86-64 with glibc."
  fi
}

# Prints a digest of every build input. Unlike modification times, it survives a copy of the tree.
compute_source_digest() (
  cd "$root"
  find pom.xml ./*/pom.xml ./*/src/main bin/build bin/lib/*.java -type f -print0 | LC_ALL=C sort -z |
    xargs -0 cksum | sha256sum | cut -c 1-16
)

# Prints the source digest of the current build, or nothing.
get_build_digest() {
  cat "$root/build/lib/source-digest" 2>/dev/null || true
}

# Builds if this is a checkout whose sources differ from build/. Sets $build_directory.
prepare_build() {
  local digest
  digest=$(get_build_digest)
  if [[ -f $root/pom.xml && $digest != "$(compute_source_digest)" ]]; then
    if [[ -n $digest ]] && ! command -v mvn >/dev/null; then
      echo "${0##*/}: sources changed but mvn is not on PATH; running the previous build." >&2
    else
      "$root/bin/build" </dev/null >&2
      # The lock excludes the moment in which a later build replaces build/lib.
      digest=$(flock --shared "$root/build/lock" cat "$root/build/lib/source-digest")
    fi
  fi
  [[ -n $digest ]] || exit_with_error "$root/build/lib is missing. Unpack the archive again."
  # A process and its children keep using their snapshot while later builds replace build/lib.
  build_directory=$root/build/snapshots/$digest
  [[ -d $build_directory ]] || build_directory=$root/build
}

# Replaces this shell with a JVM. Options in TARNWELL_JAVA_OPTS follow those in $java_options.
# Usage: exec_java CLASSPATH MAIN_CLASS ARGUMENT...
# shellcheck disable=SC2154 # The caller sets java_options.
exec_java() {
  local user_options locale_options=()
  read -ra user_options <<<"${TARNWELL_JAVA_OPTS:-}"
  find_jdk java
  # Passphrases.java needs the charset to open key files that release 0.2 encrypted in this locale.
  [[ ${LC_ALL:-${LC_CTYPE:-${LANG:-C}}} =~ ^(C|POSIX)$|UTF-8|utf8 ]] ||
    locale_options=("-Dtarnwell.localeCharset=$(locale charmap 2>/dev/null)")
  # The JVM decodes arguments and paths by the locale, and as ASCII if that is not installed.
  export LC_ALL=C.UTF-8
  # All processes map one copy of the native libraries. Otherwise each extracts its own into the
  # temporary directory, and leaves it there when it is killed.
  # The JVM's own messages go to standard error, because programs parse standard output.
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    "-Djava.library.path=$build_directory/lib/native" \
    -Dcom.amazon.corretto.crypto.provider.useExternalLib=true \
    -Dcom.amazon.corretto.crypto.provider.registerEdKeyFactory=true \
    -Dsun.net.http.allowRestrictedHeaders=true \
    "-Dtarnwell.root=$root" -XX:+UseCompactObjectHeaders -XX:+ExitOnOutOfMemoryError \
    -Xlog:disable -Xlog:all=warning:stderr -XX:+DisplayVMOutputToStderr \
    "${locale_options[@]}" "${java_options[@]}" "${user_options[@]}" -cp "$@"
}
