# Sourced by the scripts in bin/. Locates a JDK without starting a JVM.

exit_with_error() {
  echo "${0##*/}: $*" >&2
  exit 1
}

# Succeeds if directory $1 holds Java 25 or later with the program bin/$2.
is_supported_jdk() {
  [[ -x $1/bin/$2 && -r $1/release ]] &&
    [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= 25))
}

# Exports JAVA_HOME for the first Java 25 or later that has the program bin/$1 (java or javac).
find_jdk() {
  local candidate on_path
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/*25* /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  if on_path=$(command -v "$1"); then
    candidate=$(readlink -f "$on_path")
    if is_supported_jdk "${candidate%/bin/*}" "$1"; then
      export JAVA_HOME=${candidate%/bin/*}
      return
    fi
  fi
  exit_with_error "no JDK 25 found in JAVA_HOME, /usr/lib/jvm or PATH. Install one and set JAVA_HOME to it."
}
