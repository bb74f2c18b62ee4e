# The loop of edit and test

## Problem

The three programs took 58 CPU minutes to build, a header of `core` rebuilt 232 objects, and linking the daemon took 24 s.

## Where a compiler's time goes

CPU seconds for one source, one run each on a loaded 32-core Xeon. I expected the optimizer and the libraries' headers to dominate. Neither does.

| g++ 12 | `outgoing_migration.cc` | `evacuator_test.cc` |
| --- | --- | --- |
| `-O2` | 11.2 | 10.7 |
| with the libraries' headers precompiled | 9.3 | 8.8 |
| the same at `-O1` | 8.4 | 7.7 |
| the same at `-O0` | 11.1 | 9.0 |
| the same, syntax only | 6.9 | 4.2 |
| clang 19 at `-O2`, nothing precompiled | 9.9 | 9.2 |

clang's time trace gave 7 of 10 s to headers, spread over dozens of the project's classes that each instantiate a container or two. No class took over 0.13 s, so there is no one header to narrow.

## Decision

| option | result |
| --- | --- |
| A lower optimization level | Rejected: at most 13%, and the simulator's tests would run slower |
| Unity builds | Not built: sources reuse names in anonymous namespaces, and an edit would rebuild its whole batch |
| One precompiled header of the libraries | Kept |
| A precompiled header of the project's own headers, in the six targets whose sources nearly all include them | Kept. Those sources are rebuilt anyway when such a header changes |
| No LTO, and no second compilation of 33 sources without mutations | Kept, in the `dev` preset only |

With a precompiled header g++ 12 reports false `-Warray-bounds` errors in `std::string`, so `dev` turns that warning off and `release` keeps it.
`ccache` finds every object from another checkout, given `pch_defines,time_macros` and `-fpch-preprocess`.

My first version miscompiled the CLI, which crashed in 15% of its calls. To find the key of a precompiled header, `ccache` ran the preprocessor, and that read the previous precompiled header instead of the
changed sources. Two objects then disagreed on a message's size. In depend mode it runs no preprocessor. The other presets precompile nothing, and were not affected.
