# Sourced after toolchain.sh.

classpath_file=$project_directory/cli/target/classpath.txt

is_built() {
  [[ -f $classpath_file && -z $(find "$project_directory"/{.,*}/pom.xml "$project_directory"/*/src/main \
    -newer "$classpath_file" -print -quit) ]]
}

# Builds if a source file is newer than the last build, and prints the list of jars.
build_classpath() {
  if ! is_built; then
    mkdir -p "$project_directory/target"
    (
      # Concurrent first runs must not build at once.
      if command -v flock >/dev/null; then flock 9; fi
      is_built && exit
      echo "Building Tidemark..." >&2
      log_file=$project_directory/target/build.log
      if ! run_maven package -DskipLint -Dmaven.test.skip=true >"$log_file" 2>&1 </dev/null; then
        tail -n 40 "$log_file" >&2
        exit 1
      fi
    ) 9>"$project_directory/target/build.lock" || return
  fi
  echo "$project_directory/cli/target/tidemark-cli.jar:$(<"$classpath_file")"
}
