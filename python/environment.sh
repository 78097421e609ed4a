# Sourced by the scripts beside it. Creates the environment of requirements-test.txt under ../.tools and puts it on PATH.
python_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
tools_directory=$(dirname "$python_directory")/.tools
environment_directory=$tools_directory/python

if ! cmp -s "$python_directory/requirements-test.txt" "$environment_directory/requirements-test.txt"; then
  python3 -m venv --clear "$environment_directory"
  "$environment_directory/bin/pip" install --quiet uv
  "$environment_directory/bin/uv" pip install --quiet --python "$environment_directory" --requirements "$python_directory/requirements-test.txt"
  cp "$python_directory/requirements-test.txt" "$environment_directory/"
fi
export PATH=$environment_directory/bin:$PATH PYTHONPATH=$python_directory/src:$python_directory/examples
