// What format 3 adds to a finished mutation (docs/formats/records.md). A mutation has revision guards, an attachment,
// or neither.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/history.h"

namespace tidemark {

// `guards` is the result of append_revision_guard. Does nothing if it is empty.
void add_revision_guards(std::string& mutation, std::string_view guards);

// Returns a mutation with the header of `mutation`, `guards` and no change.
std::string make_guarded_header(std::string_view mutation, std::string_view guards);

// `attachment` is a stamped mutation of a system store, which replicas apply atomically with `mutation`.
void add_attachment(std::string& mutation, std::string_view attachment);

std::string replace_store_name(std::string_view mutation, const StoreName& store_name);

// Appends the changes of the stamped mutation `other`, which keep its version. Both have the same store and partition.
void append_mutation(std::string& mutation, std::string_view other);

// As append_mutation, but the changes carry the version of `mutation` with the next logical counter.
void append_later_mutation(std::string& mutation, std::string_view other);

// Must precede add_revision_guards for a mutation with explicit timestamps.
void announce_explicit_timestamps(std::string& mutation);

struct MutationExtensions {
  std::string_view revision_guards;
  std::string_view attachment;
  bool has_explicit_timestamps = false;
  std::optional<HistoryTag> history_tag;
  std::string_view tagged_operations;  // Those that follow the tag.
};

// Takes constant time.
MutationExtensions read_mutation_extensions(std::string_view mutation);

}  // namespace tidemark
