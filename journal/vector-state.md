# The checksum left the vector registers in use

## Problem

In the profile of a saturated update, several of the hottest instructions could not miss the cache: `movd %eax,%xmm0` had 1% of a node's time.
Each was the first SSE instruction after a `memmove`, or the first vector instruction of a `memmove`.

The AVX2 and AVX-512 variants of XXH3 in libxxhash 0.8.1 return without `vzeroupper`, and glibc's AVX-512 string functions never execute it.
So after its first checksum of more than 240 bytes, a thread's vector registers stayed in use. An Intel Xeon of model 207 then
saves or restores them at each switch between SSE and AVX instructions.

| A loop of a 20-byte `memmove` and one `movd` | ns per iteration |
| --- | --- |
| At first, and after checksums of 100 and 200 bytes | 3.4 |
| After one checksum of 1,000 bytes | 153 |
| After `vzeroupper` | 3.4 |

## Options

| Option | Result |
| --- | --- |
| **`vzeroupper` in `compute_checksum`**, the only caller of those variants | Updates per CPU second +6%, +15%, +15%, in pairs of [concurrent runs](write-cost.md#method). Chosen. |
| XXH3 without the dispatcher | Not run. It would use SSE2 for large values too. |
| Compiling everything for AVX | Not run. RocksDB and the other libraries would still use SSE. |

Of the other libraries, only libcrypto and glibc use these registers, and both contain `vzeroupper`. No other processor was measured, and one without this
penalty gains nothing.

**Wrong guess.** The samples were first taken for stalls behind stores that had missed the cache.
