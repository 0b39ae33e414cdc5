#include "cql/session/statement_handler.h"

#include "cql/error.h"
#include "cql/protocol/request.h"
#include "cql/query/outcome_error.h"
#include "cql/schema/catalog_error.h"
#include "cql/schema/role_listing.h"
#include "cql/schema/schema_executor.h"
#include "cql/schema/statement_log.h"
#include "cql/session/batch_handler.h"
#include "cql/session/frame_preview.h"
#include "cql/session/statement_store.h"
#include "cql/system/system_row_provider.h"

namespace tidemark::cql {
namespace {

// A schema statement takes effect when it runs. One that waited for longer could undo later statements and writes.
constexpr Duration kMaxSchemaChangeAge = kMaxQueueDelay * 3 / 2;

// About what a SELECT holds of one catalog page, and the most descriptor bytes that a DESCRIBE reads of one keyspace.
constexpr size_t kSelectListingBytes = size_t{2} << 20;
constexpr size_t kDescribeListingBytes = size_t{6} << 20;

using Stage = ClientRequest::Stage;

void compile_query(const RequestPointer& request);
void execute_statement(const RequestPointer& request);
void start_execution(const RequestPointer& request, const ListingQueue::Reservation& reservation);

// Whether to execute the statement again if an earlier change of its connection may have made it valid. Of the changes,
// only DROP TYPE needs that, because the syntax of an earlier drop does not show which types it releases.
bool prepare_repetition(ClientRequest& request) {
  const CompiledStatement& statement = *request.statement;
  if (statement.dml == nullptr && !std::holds_alternative<DropType>(*statement.schema_statement)) return false;
  if (!request.is_blocked(Stage::kRepetition)) return false;
  request.retain_body();
  return true;
}

void repeat_statement(const RequestPointer& request) {
  request->run_in_order(Stage::kRepetition, [request] { execute_statement(request); });
}

bool lists_roles(const SchemaStatement& statement) {
  return std::holds_alternative<ListRoles>(statement) || std::holds_alternative<ListPermissions>(statement);
}

// Returns zero if `statement` does not list the catalog.
size_t estimate_listing_bytes(const CompiledStatement& statement) {
  if (statement.dml == nullptr) {
    if (lists_roles(*statement.schema_statement)) return kMaxRoleListingBytes;
    return std::holds_alternative<Describe>(*statement.schema_statement) ? kDescribeListingBytes : 0;
  }
  if (!statement.is_system_read) return 0;
  const std::string& name = statement.dml->get_accesses().front().table.name;
  const bool is_listing =
      name == "keyspaces" || name == "types" || name == "tables" || name == "columns" || name.ends_with("_estimates");
  return is_listing ? kSelectListingBytes : 0;
}

bool is_read_only(const SchemaStatement& statement) {
  return std::holds_alternative<UseKeyspace>(statement) || std::holds_alternative<Describe>(statement) ||
         lists_roles(statement);
}

void reserve_change_memory(const RequestPointer& request, size_t size_bytes, Task on_reserved) {
  const ClientState& client = *request->client;
  client.loop.schema_change_queue->reserve_memory(
      client.role->descriptor.role_id(), size_bytes,
      [request, on_reserved = std::move(on_reserved)](ListingQueue::Reservation reservation) mutable {
        if (reservation == nullptr) {
          return request->send_error(make_error(
              ErrorCode::kOverloaded,
              "Other schema changes hold the node's memory for large keyspaces; the statement was not executed"));
        }
        request->retain_reservation(std::move(reservation));
        on_reserved();
      },
      request.get());
}

// A connection's additions of fields run in turn. One undoes no write, and the catalog refuses it after a later drop of
// its type, so its wait on this node does not count.
Duration get_change_age(const ClientRequest& request) {
  const Duration age = request.stamp.get_age();
  if (!std::holds_alternative<AddTypeField>(*request.statement->schema_statement)) return age;
  return age - (request.client->loop.scheduler.get_time() - request.arrival_time);
}

// Returns false if the timestamp of a schema or role change has got it refused or held.
bool try_start_change(const RequestPointer& request, Consistency consistency) {
  const absl::StatusOr<Duration> hold_time = request->check_timestamp(/*is_write=*/true);
  if (!hold_time.ok()) {
    request->send_error(hold_time.status());
  } else if (*hold_time > Duration::zero()) {
    request->retain_body();
    request->client->loop.scheduler.schedule_task(*hold_time, [request] { start_execution(request, nullptr); });
  } else if (const std::chrono::duration<double> age = get_change_age(*request); age > kMaxSchemaChangeAge) {
    request->send_error(make_write_timeout_error(
        consistency, "SIMPLE",
        fmt::format("The statement was not executed: it is {:.3f} s old, and the limit is {} s. It was delayed, so an "
                    "earlier attempt may have taken effect, or the client's clock is behind. Run NTP on the client",
                    age.count(), std::chrono::duration<double>(kMaxSchemaChangeAge).count())));
  } else {
    return true;
  }
  return false;
}

void execute_schema_statement(const RequestPointer& request, const QueryOptions& options,
                              const ListingQueue::Reservation& reservation, bool may_repeat) {
  if (!options.values.empty()) {
    return request->send_error(
        make_invalid_error("Invalid amount of bind variables: expected 0, got {}", options.values.size()));
  }
  if (!is_read_only(*request->statement->schema_statement) && !try_start_change(request, options.consistency)) return;
  LoopState& loop = request->client->loop;
  const catalog::RolePointer& role = request->client->role;
  // An operator's onboarding tool runs many schema statements at once.
  if (!role->descriptor.is_superuser()) loop.tenant_scheduler.charge_schema_statement(*request);
  const std::string requester = role->descriptor.is_superuser() ? "" : "role " + role->descriptor.name();
  execute_operation(std::make_shared<SchemaOperation>(SchemaOperation{
      .catalog = loop.catalog,
      .database = loop.hot_key_sampler,
      .age = request->stamp.get_age(),
      .start_micros = request->get_version().value_or(clock::AssignedVersion()).version.clock_micros,
      .statement = request->statement->schema_statement,
      .role = role,
      .topology = loop.topology,
      .superuser_name = loop.node.options.is_authentication_enabled ? loop.node.options.superuser_name : "",
      .hash_password =
          [&loop, requester](std::string password, catalog::ResultCallback<std::string> on_hashed) {
            loop.node.password_service.start_hashing(requester, std::move(password),
                                                     loop.bind_to_loop(std::move(on_hashed)));
          },
      .reserve_memory = std::bind_front(reserve_change_memory, request),
      .page_size = options.page_size,
      .paging_state = std::string(options.paging_state),
      .on_done =
          [request, reservation, may_repeat](const absl::StatusOr<QueryResult>& result) {
            if (may_repeat && depends_on_schema(result.status())) return repeat_statement(request);
            if (reservation != nullptr) reservation->release_bytes();
            log_schema_statement(*request->statement->schema_statement, request->client->role->descriptor.name(),
                                 request->client->address, result.status());
            request->send_result(result);
          }}));
}

// The table changed in a way that the compiled statement cannot follow. Nothing was executed.
void handle_stale_statement(const RequestPointer& request) {
  if (request->opcode == Opcode::kExecute) return refuse_stale_statement(request, request->prepared_id);
  if (!request->allow_retry()) return request->send_error(make_schema_race_error());
  compile_query(request);
}

// `reservation` is null unless the statement lists the catalog.
void start_execution(const RequestPointer& request, const ListingQueue::Reservation& reservation) {
  const bool may_repeat = prepare_repetition(*request);
  StatementMessage message;
  const absl::Status status = decode_statement_message(request->opcode, request->get_body(), message);
  if (!status.ok()) return request->send_error(status);
  const CompiledStatement& statement = *request->statement;
  if (statement.dml == nullptr) return execute_schema_statement(request, message.options, reservation, may_repeat);

  ClientState& client = *request->client;
  const auto id = request->opcode == Opcode::kExecute ? std::optional(request->prepared_id) : std::nullopt;
  const absl::Status refusal = check_bound_user_types(client, id, statement.dml, message.options);
  if (!refusal.ok()) return request->send_error(refusal);
  // A driver that ignores the metadata in a reply needs kUnprepared instead, which the engine returns with this flag.
  if (request->opcode == Opcode::kQuery || (statement.has_growing_result && !client.is_result_metadata_fixed)) {
    message.options.skip_metadata = false;
  }
  message.options.accepts_empty_pages = client.accepts_empty_pages;
  if (statement.is_system_read) {
    message.options.virtual_rows = std::make_shared<SystemRowProvider>(client.loop.catalog, client.loop.hot_key_sampler,
                                                                       *request, client.role, client.loop.topology);
  }
  if (statement.keyspace_tenant != nullptr)
    client.loop.hot_key_sampler.begin_statement(statement.dml->get_accesses().front().table);
  client.loop.engine.execute_statement(*request, statement.dml, message.options,
                                       [request, reservation, may_repeat](const absl::StatusOr<QueryResult>& result) {
                                         if (reservation != nullptr) reservation->release_bytes();
                                         if (may_repeat && depends_on_schema(result.status()))
                                           return repeat_statement(request);
                                         if (!result.ok() && get_error_code(result.status()) == ErrorCode::kUnprepared)
                                           return handle_stale_statement(request);
                                         request->send_result(result);
                                       });
  client.loop.hot_key_sampler.end_statement();
}

void reserve_listing_memory(const RequestPointer& request) {
  const size_t listing_bytes = estimate_listing_bytes(*request->statement);
  if (listing_bytes == 0) [[likely]] {
    return start_execution(request, nullptr);
  }
  request->retain_body();
  const ClientState& client = *request->client;
  client.loop.listing_queue->reserve_memory(
      client.role->descriptor.role_id(), listing_bytes, [request](const ListingQueue::Reservation& reservation) {
        if (reservation != nullptr) return start_execution(request, reservation);
        request->send_error(
            make_error(ErrorCode::kOverloaded, "Other statements hold the node's memory for schema listings"));
      });
}

void execute_statement(const RequestPointer& request) {
  Footprint footprint;
  footprint.add_statement(*request->statement);
  request->set_footprint(std::move(footprint));
  request->run_in_order(Stage::kExecution, [request] { reserve_listing_memory(request); });
}

catalog::ResultCallback<CompiledPointer> execute_when_compiled(const RequestPointer& request) {
  return [request](absl::StatusOr<CompiledPointer> statement) {
    if (!statement.ok()) return request->send_error(statement.status());
    request->set_statement(*std::move(statement));
    if (!request->may_be_write) request->client->loop.admission.release_write_window(*request);
    request->client->record_statement(*request->statement);
    execute_statement(request);
  };
}

// Requires a retained body.
void compile_query(const RequestPointer& request) {
  compile_for_client(*request, peek_query_text(request->get_body()), request->get_keyspace(),
                     execute_when_compiled(request));
}

void handle_query(const RequestPointer& request) {
  request->retain_body();
  StatementMessage message;
  const absl::Status status = decode_statement_message(Opcode::kQuery, request->get_body(), message);
  if (!status.ok()) return request->send_error(status);
  request->run_in_order(Stage::kParsing, [request] { compile_query(request); });
}

void handle_prepare(const RequestPointer& request) {
  const absl::StatusOr<std::string_view> text = decode_prepare(request->get_body());
  if (!text.ok()) return request->send_error(text.status());
  prepare_for_client(*request, *text, [request](const absl::StatusOr<std::string>& body) {
    if (!body.ok()) return request->send_error(body.status());
    request->send_result(QueryResult{.body = *body});
  });
}

void handle_execute(const RequestPointer& request) {
  if (request->statement != nullptr) [[likely]] {
    return execute_statement(request);
  }
  request->retain_body();
  StatementMessage message;
  const absl::Status status = decode_statement_message(Opcode::kExecute, request->get_body(), message);
  if (!status.ok()) return request->send_error(status);
  load_prepared_statement(*request, message.statement, execute_when_compiled(request));
}

void submit_with_current_role(const RequestPointer& request) {
  ClientState& client = *request->client;
  if (request->opcode == Opcode::kExecute) {
    if (const std::optional<PreparedId> id = decode_prepared_id(peek_prepared_id(request->get_body()))) {
      request->prepared_id = *id;
      if (const CompiledPointer* statement = find_prepared_statement(client, *id)) request->set_statement(*statement);
    }
  }
  request->tenant = request->statement != nullptr ? client.select_tenant(request->statement.get())
                                                  : preview_tenant(client, request->opcode, request->get_body());
  client.loop.tenant_scheduler.submit_request(request);
}

}  // namespace

void submit_statement_request(const RequestPointer& request) {
  ClientState& client = *request->client;
  if (client.is_role_current()) [[likely]] {
    return submit_with_current_role(request);
  }
  // Until the role is loaded, the request counts as queued.
  request->tenant = client.select_tenant(nullptr);
  if (!client.loop.admission.may_grow_queue(*request)) return request->send_refusal();
  request->retain_body();
  request->tenant->queued_bytes += request->get_size_bytes();
  request->handle_enqueue();
  client.refresh_role([request](const absl::Status& status) {
    request->tenant->queued_bytes -= request->get_size_bytes();
    request->handle_dequeue();
    if (!status.ok()) return request->send_error(convert_catalog_error(status));
    submit_with_current_role(request);
  });
}

void run_statement_request(ScheduledPointer scheduled) {
  const RequestPointer request = std::static_pointer_cast<ClientRequest>(std::move(scheduled));
  release_superseded_schemas(request->client->loop);
  switch (request->opcode) {
    case Opcode::kExecute:
      return handle_execute(request);
    case Opcode::kQuery:
      return handle_query(request);
    case Opcode::kPrepare:
      return request->run_in_order(Stage::kParsing, [request] { handle_prepare(request); });
    default:
      return handle_batch(request);
  }
}

}  // namespace tidemark::cql
