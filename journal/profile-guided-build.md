# A profile-guided build

## Problem

The profiles of a saturated write and read are flat: no function has over 3.5%, and a request runs through several hundred. [An experiment](read-cost.md#changes)
with a profile and link-time optimization had gained 15 to 29%, more than any change of the code.

## Options

| Option | Consequence |
| --- | --- |
| Train during each build | Takes 338 s more on 32 cores, and needs a running cluster. No two builds give the same binary, so the tested one is not the one that a user builds. |
| Optimize only the package | The tests would run other machine code than users do. |
| **Commit the profile** (720 KB), and use it in every `make` target | Chosen. The build is deterministic, and ccache caches it. The profile ages, so training is a step of a release. |

The objects hold both machine code and the compiler's intermediate code. Only `tidemark` is linked from the second, in 26 s. So the cluster tests run the shipped binary,
whereas the unit tests and the simulation run the same sources with the profile, but without inlining across files.

## Result

Requests per server CPU second on an idle machine of 32 cores, alternately, with a profile of the same sources:

```sh
make bench-compare ARGUMENTS="--systems tidemark --repeats 1 --workloads update,read,scan append --cores-per-node 2 --memory-mib 4096 --records 100000 --concurrency 16384 --warmup 2 --duration 6"
```

| Workload | Without | With | Ratio of the medians | With every executed block counted as hot (kept) |
| --- | --- | --- | --- | --- |
| Update | 48,394, 47,544, 52,216 | 54,304, 54,326, 66,931 | 1.12 | 61,591, 67,657, 52,755 |
| Point read | 153,352, 130,438, 147,108 | 167,238, 170,013, 196,750 | 1.16 | 194,622, 198,705, 172,912 |
| Append | 22,998, 26,472, 23,718 | 29,851, 35,380, 30,982 | 1.31 | |
| Scan | 4,650, 2,548, 3,239 | 3,096, 5,078, 5,774 | Within the noise | |

The last column is within the noise of the one before. It is kept because it adds only 2% of code, and keeps paths that the training rarely takes from being optimized for size.

The training uses the benchmark's load generator and tables, at fixed lower rates, so other statements probably gain less. It has no faults, conditional writes or TLS. Those
functions are optimized as before (`-fprofile-partial-training`). RocksDB is Debian's library, and has no profile.

## Traps

- A node ends with `_Exit`, and so wrote no counters. The instrumented binary wraps that function.
- g++ 12 identifies a function with internal linkage by its source path, and silently has no profile for it in another checkout. ccache makes the paths relative,
  but version 4.7 passes a command with `-fprofile-partial-training` or `-fprofile-update` through unchanged, and uncached. It does not know the spelling `--profile-...`.
