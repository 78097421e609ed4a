# What each heuristic gains

**Problem.** Each heuristic was added after one bad run, often together with others, so few had a gain of their own on record.
`scripts/run-ablations.py` turns them off one at a time, and compares the same simulator seeds with and without.
