#pragma once

#include <cstddef>

// The memory of this process, as the kernel and jemalloc see it. Thread-safe; no function allocates a large buffer.
namespace tidemark::storage {

size_t read_resident_bytes();

// Returns the allocator's free pages to the kernel.
void release_free_pages();

// Makes the allocator keep freed pages until release_free_pages. By default it returns them after 10 s, and a loop then
// takes page faults for each new set of write buffers.
void retain_free_pages();

}  // namespace tidemark::storage
