#!/bin/bash
set -euo pipefail
ulimit -s hard
trap 'echo "[$PMI_RANK] left with $?"' EXIT
export LD_LIBRARY_PATH=$PWD/lib
LD_PRELOAD=libm.so.6 timeout 1000 stdbuf -oL nice ./solver "$@" | tee "log$PMI_RANK" &
wait $!
