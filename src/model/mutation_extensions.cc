#include "model/mutation_extensions.h"

#include "base/check.h"
#include "model/mutation.h"
#include "model/mutation_operation.h"

namespace tidemark {
namespace {

// Returns the bytes after the header.
std::string_view get_operations(std::string_view mutation) {
  ByteReader reader(mutation);
  reader.read_bytes(kVersionBytes + kStoreNameBytes);
  reader.read_sized();
  return reader.get_remaining();
}

void insert_first_operation(std::string& mutation, MutationOperation operation, std::string_view operand) {
  const MutationExtensions extensions = read_mutation_extensions(mutation);
  TIDEMARK_CHECK(extensions.revision_guards.empty() && extensions.attachment.empty(),
                 "mutation of {} bytes already has an extension", mutation.size());
  std::string encoded(1, static_cast<char>(operation));
  append_sized(encoded, operand);
  mutation.insert(mutation.size() - get_operations(mutation).size(), encoded);
}

}  // namespace

void add_revision_guards(std::string& mutation, std::string_view guards) {
  if (!guards.empty()) insert_first_operation(mutation, MutationOperation::kRevisionGuards, guards);
}

std::string make_guarded_header(std::string_view mutation, std::string_view guards) {
  std::string header(mutation.substr(0, mutation.size() - get_operations(mutation).size()));
  add_revision_guards(header, guards);
  return header;
}

void add_attachment(std::string& mutation, std::string_view attachment) {
  insert_first_operation(mutation, MutationOperation::kAttachment, attachment);
}

std::string replace_store_name(std::string_view mutation, const StoreName& store_name) {
  std::string result(mutation.substr(0, kVersionBytes));
  append_store_name(result, store_name);
  result.append(mutation.substr(kVersionBytes + kStoreNameBytes));
  return result;
}

void append_mutation(std::string& mutation, std::string_view other) {
  mutation.push_back(static_cast<char>(MutationOperation::kSetVersion));
  mutation.append(other.substr(0, kVersionBytes)).append(get_operations(other));
}

void append_later_mutation(std::string& mutation, std::string_view other) {
  mutation.append(1, static_cast<char>(MutationOperation::kAdvanceVersion)).append(get_operations(other));
}

void announce_explicit_timestamps(std::string& mutation) {
  if (read_mutation_extensions(mutation).has_explicit_timestamps) return;
  const std::string no_timestamp{static_cast<char>(MutationOperation::kSetTimestamp), '\0'};
  mutation.insert(mutation.size() - get_operations(mutation).size(), no_timestamp);
}

MutationExtensions read_mutation_extensions(std::string_view mutation) {
  ByteReader reader(get_operations(mutation));
  MutationExtensions extensions;
  auto operation = reader.read_fixed<MutationOperation>();
  if (operation == MutationOperation::kRevisionGuards || operation == MutationOperation::kAttachment) {
    (operation == MutationOperation::kAttachment ? extensions.attachment : extensions.revision_guards) =
        reader.read_sized();
    operation = reader.read_fixed<MutationOperation>();
  }
  if (operation == MutationOperation::kSetTimestamp) {
    extensions.has_explicit_timestamps = true;
    reader.read_varint();
    operation = reader.read_fixed<MutationOperation>();
  }
  if (operation == MutationOperation::kKeepHistory) {
    extensions.history_tag = {reader.read_fixed<uint64_t>(), static_cast<uint32_t>(reader.read_varint())};
    extensions.tagged_operations = reader.get_remaining();
  }
  return extensions;
}

}  // namespace tidemark
