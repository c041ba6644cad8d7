# Sourced after toolchain.sh.

is_built() {
  [[ -f $1 && -z $(find "$project_directory"/{.,*,*/*}/pom.xml "$project_directory"/{*,*/*}/src/main -newer "$1" -print -quit) ]]
}

print_classpath() {
  echo "$project_directory/$1/target/tidemark-${1##*/}.jar:$(<"$project_directory/$1/target/classpath.txt")"
}

# Builds the module in directory $1 if a source file is newer than its last build, and prints its list of jars.
build_classpath() {
  local classpath_file=$project_directory/$1/target/classpath.txt
  if ! is_built "$classpath_file"; then
    mkdir -p "$project_directory/target"
    (
      # Concurrent first runs must not build at once.
      if command -v flock >/dev/null; then flock 9; fi
      is_built "$classpath_file" && exit
      echo "Building Tidemark..." >&2
      log_file=$project_directory/target/build.log
      if ! run_maven package --projects "$1" --also-make -DskipLint -Dmaven.test.skip=true >"$log_file" 2>&1 </dev/null; then
        tail -n 40 "$log_file" >&2
        exit 1
      fi
    ) 9>"$project_directory/target/build.lock" || return
  fi
  print_classpath "$1"
}
