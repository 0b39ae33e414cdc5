#pragma once

#include <rocksdb/compaction_filter.h>

#include <memory>

#include "format/format_gate.h"

namespace tidemark::storage {

// Returns the compaction filter that rewrites records of an older format in the active one. It changes no cell, so a
// table file from before and one from after a compaction are equally valid. `gate` must outlive the result.
std::shared_ptr<rocksdb::CompactionFilterFactory> make_record_converter(const format::FormatGate& gate);

}  // namespace tidemark::storage
