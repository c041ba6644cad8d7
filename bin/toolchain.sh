# Sourced by the scripts in this directory. Sets project_directory and JAVA_HOME, and defines run_maven.

project_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)

is_supported_jdk() {
  local line
  [[ -x "$1/bin/javac" && -r "$1/release" ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  local path_javac candidate
  path_javac=$(readlink -f "$(command -v javac)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${path_javac%/bin/javac}" /usr/lib/jvm/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  echo "error: Tidemark needs JDK 25 or newer. Install one (Eclipse Temurin, or the package openjdk-25-jdk)" \
    "and set JAVA_HOME to it." >&2
  return 1
}

run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: building Tidemark needs Maven 3.8 or newer. Install the package maven." >&2
    return 1
  fi
  (cd "$project_directory" && mvn --batch-mode --no-transfer-progress --threads 0.5C "$@")
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
