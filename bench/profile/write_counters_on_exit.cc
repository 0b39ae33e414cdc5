// Linked only into the instrumented binary, with --wrap=_Exit. A node ends with _Exit, which skips the handler that
// writes the profile counters.

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): names of libgcov and of the linker.
extern "C" void __gcov_dump();
extern "C" [[noreturn]] void __real__Exit(int exit_code);

extern "C" [[noreturn]] void __wrap__Exit(int exit_code) {
  __gcov_dump();
  __real__Exit(exit_code);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
