#!/bin/bash
# A light node and its trainer in one job that may be pre-empted. docs/deployment.md explains it.
#   sbatch lab.sbatch node/node.toml train.py ARGUMENT...
#SBATCH --job-name=jinhollow
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --gpus-per-node=8
#SBATCH --cpus-per-task=32
#SBATCH --time=24:00:00
#SBATCH --requeue
#SBATCH --open-mode=append
# Never two nodes with one key.
#SBATCH --dependency=singleton
# The time to publish and upload the last update before the time limit.
#SBATCH --signal=B:TERM@180
set -euo pipefail

exec jinhollow node --config "$1" -- torchrun --standalone --nproc-per-node="${SLURM_GPUS_ON_NODE:-1}" "${@:2}"
