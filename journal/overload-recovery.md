# An overload that ends with its cause

## Problem

A fault of 5 s could overload a busy cluster for good ([K123](bug-K123-overload-sustains-itself.md)). `make bench-overload-recovery` repeats
that with 30 nodes on five cores, and prints the nodes' counters per offered write.
