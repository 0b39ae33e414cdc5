#include "cql/session/frame_preview.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include "cql/protocol/request.h"
#include "cql/session/statement_store.h"
#include "cql/syntax/lexer.h"

namespace tidemark::cql {
namespace {

void add_prepared_statement(Footprint& footprint, ClientState& client, std::string_view id_bytes) {
  const std::optional<PreparedId> id = decode_prepared_id(id_bytes);
  if (!id) return;
  if (const CompiledPointer* statement = find_prepared_statement(client, *id))
    return footprint.add_statement(**statement);
  // Another request may prepare an unknown id before this one starts.
  const std::shared_ptr<const StatementSource> source = find_statement_source(client, *id);
  source != nullptr ? footprint.add_unparsed_statement(source->text) : footprint.add_unknown_statement();
}

const std::shared_ptr<Tenant>& select_text_tenant(ClientState& client, std::string_view text,
                                                  std::string_view default_keyspace) {
  const std::optional<QualifiedName> table = find_table_name(text);
  if (!table) return client.select_tenant(nullptr);
  return client.loop.tenant_scheduler.find_keyspace_tenant(table->keyspace.empty() ? default_keyspace
                                                                                   : table->keyspace);
}

const std::shared_ptr<Tenant>& select_prepared_tenant(ClientState& client, std::string_view id_bytes) {
  const std::optional<PreparedId> id = decode_prepared_id(id_bytes);
  if (!id) return client.select_tenant(nullptr);
  if (const CompiledPointer* statement = find_prepared_statement(client, *id))
    return client.select_tenant(statement->get());
  const std::shared_ptr<const StatementSource> source = find_statement_source(client, *id);
  return source != nullptr ? select_text_tenant(client, source->text, source->default_keyspace)
                           : client.select_tenant(nullptr);
}

}  // namespace

const std::shared_ptr<Tenant>& preview_tenant(ClientState& client, Opcode opcode, std::string_view body) {
  if (client.role_tenant != nullptr) return client.role_tenant;
  bool is_prepared = opcode == Opcode::kExecute;
  if (opcode == Opcode::kBatch) {
    // The kind of the batch and its entry count precede the kind of the first entry.
    constexpr size_t kEntryKindOffset = 3;
    if (body.size() <= kEntryKindOffset) return client.select_tenant(nullptr);
    is_prepared = body[kEntryKindOffset] != 0;
    body.remove_prefix(kEntryKindOffset + 1);
  }
  return is_prepared ? select_prepared_tenant(client, peek_prepared_id(body))
                     : select_text_tenant(client, peek_query_text(body), client.sequencer.get_keyspace());
}

bool is_write_frame(ClientState& client, Opcode opcode, std::string_view body) {
  if (opcode == Opcode::kQuery) {
    Footprint footprint;
    footprint.add_unparsed_statement(peek_query_text(body));
    return footprint.writes_rows;
  }
  if (opcode != Opcode::kExecute) return opcode == Opcode::kBatch;
  const std::optional<PreparedId> id = decode_prepared_id(peek_prepared_id(body));
  const CompiledPointer* statement = id ? find_prepared_statement(client, *id) : nullptr;
  return statement != nullptr && (*statement)->dml != nullptr && !(*statement)->dml->is_select();
}

bool is_use_frame(ClientState& client, Opcode opcode, std::string_view body) {
  Footprint footprint;
  if (opcode == Opcode::kQuery) {
    footprint.add_unparsed_statement(peek_query_text(body));
  } else if (opcode == Opcode::kExecute) {
    const std::optional<PreparedId> id = decode_prepared_id(peek_prepared_id(body));
    const CompiledPointer* statement = id ? find_prepared_statement(client, *id) : nullptr;
    if (statement != nullptr && (*statement)->dml == nullptr) footprint.add_statement(**statement);
  }
  return footprint.selects_keyspace;
}

bool is_use_of_keyspace(Opcode opcode, std::string_view body, std::string_view keyspace) {
  constexpr size_t kMaxTextBytes = 256;
  if (opcode != Opcode::kQuery || peek_query_text(body).size() > kMaxTextBytes) return false;
  const std::string text(peek_query_text(body));
  const std::string statement(absl::StripAsciiWhitespace(absl::StripSuffix(text, ";")));
  if (!absl::StartsWithIgnoreCase(statement, "USE ")) return false;
  const std::string name = statement.substr(4);
  return name == '"' + std::string(keyspace) + '"' || absl::AsciiStrToLower(name) == keyspace;
}

bool is_topology_query(Opcode opcode, std::string_view body) {
  if (opcode != Opcode::kQuery) return false;
  // A write to that keyspace is refused, and a batch that begins with one is refused whole.
  const std::optional<QualifiedName> table = find_table_name(peek_query_text(body));
  return table && table->keyspace == "system";
}

Footprint preview_footprint(const ClientRequest& request) {
  Footprint footprint;
  if (request.opcode == Opcode::kExecute) {
    add_prepared_statement(footprint, *request.client, peek_prepared_id(request.get_body()));
  } else if (request.opcode == Opcode::kQuery) {
    footprint.add_unparsed_statement(peek_query_text(request.get_body()));
  } else if (request.opcode == Opcode::kBatch) {
    absl::flat_hash_set<std::string_view> ids;
    const BatchMessage message = decode_batch(request.get_body()).value_or(BatchMessage());
    for (const BatchMessage::Entry& entry : message.entries) {
      if (!entry.is_prepared) {
        footprint.add_unparsed_statement(entry.statement);
      } else if (ids.insert(entry.statement).second) {
        add_prepared_statement(footprint, *request.client, entry.statement);
      }
    }
    // A batch of anything but writes is invalid.
    footprint.selects_keyspace = footprint.changes_schema = footprint.affects_writes = false;
    footprint.schema_access.reset();
  }
  return footprint;
}

}  // namespace tidemark::cql
