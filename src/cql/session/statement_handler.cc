#include "cql/session/statement_handler.h"

#include "base/prefetch.h"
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

// Whether to execute the statement again if an earlier change of its connection may have made it valid. Of the changes,
// only DROP TYPE needs that, because the syntax of an earlier drop does not show which types it releases.
bool prepare_repetition(ClientRequest& request) {
  const CompiledStatement& statement = *request.statement;
  if (statement.dml == nullptr && !std::holds_alternative<DropType>(*statement.schema_statement)) return false;
  if (!request.is_blocked(Stage::kRepetition)) return false;
  request.retain_body();
  return true;
}

bool lists_roles(const SchemaStatement& statement) {
  return std::holds_alternative<ListRoles>(statement) || std::holds_alternative<ListPermissions>(statement);
}

// Returns zero if `statement` does not list the catalog.
size_t estimate_listing_bytes(const CompiledStatement& statement) {
  if (statement.dml == nullptr) {
    if (lists_roles(*statement.schema_statement)) return kMaxRoleListingBytes;
    if (std::holds_alternative<Describe>(*statement.schema_statement)) return kDescribeListingBytes;
    const bool lists_tables = std::holds_alternative<CreateIndex>(*statement.schema_statement) ||
                              std::holds_alternative<DropIndex>(*statement.schema_statement);
    return lists_tables ? kSelectListingBytes : 0;
  }
  if (!statement.is_system_read) return 0;
  return lists_catalog(statement.dml->get_accesses().front().table.name) ? kSelectListingBytes : 0;
}

bool is_read_only(const SchemaStatement& statement) {
  return std::holds_alternative<UseKeyspace>(statement) || std::holds_alternative<Describe>(statement) ||
         lists_roles(statement);
}

// For a listing or a schema change. Drivers retry neither, so they wait much longer than other statements.
Coroutine<bool> reserve_catalog_memory(ClientRequest& request, MemoryUse use, size_t size_bytes) {
  static constexpr Duration kTimeout = std::chrono::seconds(10);
  const auto try_reserve = [&] { return request.get_permit().try_resize(use, size_bytes); };
  const bool is_reserved = co_await request.await_memory(use, kTimeout, try_reserve);
  co_return is_reserved;
}

// As SchemaOperation::reserve_memory.
Coroutine<absl::StatusOr<bool>> reserve_change_memory(ClientRequest& request, size_t size_bytes) {
  const MonotonicTime start_time = request.client->loop.scheduler.get_time();
  const bool is_reserved = co_await reserve_catalog_memory(request, MemoryUse::kSchemaChanges, size_bytes);
  if (!is_reserved) {
    co_return make_error(
        ErrorCode::kOverloaded,
        "Other schema changes hold the node's memory for large keyspaces; the statement was not executed");
  }
  co_return request.client->loop.scheduler.get_time() > start_time;
}

// A connection's additions of fields run in turn. One undoes no write, and the catalog refuses it after a later drop of
// its type, so its wait on this node does not count.
Duration get_change_age(const ClientRequest& request) {
  const Duration age = request.stamp.get_age();
  if (!std::holds_alternative<AddTypeField>(*request.statement->schema_statement)) return age;
  return age - (request.client->loop.scheduler.get_time() - request.arrival_time);
}

// Holds or refuses a schema or role change because of its timestamp, or while the node has no clock.
Coroutine<absl::Status> admit_change(ClientRequest& request, Consistency consistency) {
  while (true) {
    TIDEMARK_CO_ASSIGN_OR_RETURN(const Duration hold_time, request.check_timestamp(/*is_write=*/true));
    if (hold_time <= Duration::zero()) break;
    co_await sleep_for(request.client->loop.scheduler, hold_time);
  }
  // The catalog orders changes by their starts, and backups and archives read the recorded times.
  constexpr Duration kClockPollInterval = std::chrono::milliseconds(20);
  const MonotonicTime deadline = request.client->loop.scheduler.get_time() + std::chrono::seconds(1);
  while (!request.client->loop.database.read_clock()) {
    if (request.client->loop.scheduler.get_time() > deadline)
      co_return make_unavailable_error(consistency, "The node's clock is not synchronized with its peers");
    co_await sleep_for(request.client->loop.scheduler, kClockPollInterval);
  }
  const std::chrono::duration<double> age = get_change_age(request);
  if (age <= kMaxSchemaChangeAge) co_return absl::OkStatus();
  co_return make_write_timeout_error(
      consistency, "SIMPLE",
      fmt::format("The statement was not executed: it is {:.3f} s old, and the limit is {} s. It was delayed, so an "
                  "earlier attempt may have taken effect, or the client's clock is behind. Run NTP on the client",
                  age.count(), std::chrono::duration<double>(kMaxSchemaChangeAge).count()));
}

ResultCoroutine execute_schema_statement(ClientRequest& request, bool may_repeat) {
  StatementMessage message;
  TIDEMARK_CO_RETURN_IF_ERROR(decode_statement_message(request.opcode, request.get_body(), message));
  const QueryOptions& options = message.options;
  if (!options.values.empty())
    co_return make_invalid_error("Invalid amount of bind variables: expected 0, got {}", options.values.size());
  const SchemaStatement& statement = *request.statement->schema_statement;
  std::string paging_state(options.paging_state);
  if (!is_read_only(statement)) TIDEMARK_CO_RETURN_IF_ERROR(co_await admit_change(request, options.consistency));
  LoopState& loop = request.client->loop;
  const catalog::RolePointer& role = request.client->role;
  // An operator's onboarding tool runs many schema statements at once.
  if (!role->descriptor.is_superuser()) loop.tenant_scheduler.charge_schema_statement(request);
  const std::string requester = role->descriptor.is_superuser() ? "" : "role " + role->descriptor.name();
  const auto operation = std::make_shared<SchemaOperation>(SchemaOperation{
      .catalog = loop.catalog,
      .database = loop.database,
      .age = request.stamp.get_age(),
      .start_micros = request.get_version().value_or(clock::AssignedVersion()).get_min_version().clock_micros,
      .statement = request.statement->schema_statement,
      .role = role,
      .topology = loop.topology,
      .superuser_name = loop.node.options.is_authentication_enabled ? loop.node.options.superuser_name : "",
      .hash_password =
          [&loop, requester](std::string password, catalog::ResultCallback<std::string> on_hashed) {
            loop.node.password_service.start_hashing(requester, std::move(password),
                                                     loop.bind_to_loop(std::move(on_hashed)));
          },
      .reserve_memory = std::bind_front(reserve_change_memory, std::ref(request)),
      .page_size = options.page_size,
      .paging_state = std::move(paging_state)});
  absl::StatusOr<QueryResult> result = co_await execute_operation(operation);
  if (!may_repeat || !depends_on_schema(result.status()))
    log_schema_statement(statement, role->descriptor.name(), request.client->address, result.status());
  co_return result;
}

void select_sample(ClientRequest& request) {
  request.is_sampled =
      request.statement->keyspace_tenant != nullptr && request.client->loop.hot_key_sampler.select_statement();
}

// Not a coroutine, so that the decoded message does not enlarge a frame.
absl::StatusOr<ResultCoroutine> create_dml_execution(ClientRequest& request) {
  StatementMessage message;
  TIDEMARK_RETURN_IF_ERROR(decode_statement_message(request.opcode, request.get_body(), message));
  QueryOptions& options = message.options;
  ClientState& client = *request.client;
  const CompiledStatement& statement = *request.statement;
  const auto id = request.opcode == Opcode::kExecute ? std::optional(request.prepared_id) : std::nullopt;
  TIDEMARK_RETURN_IF_ERROR(check_bound_user_types(client, id, statement.dml, options));
  // A driver that ignores the metadata in a reply needs kUnprepared instead, which the engine returns with this flag.
  if (request.opcode == Opcode::kQuery || (statement.has_growing_result && !client.driver.is_result_metadata_fixed))
    options.skip_metadata = false;
  options.accepts_empty_pages = client.driver.accepts_empty_pages;
  if (statement.is_system_read) {
    options.virtual_rows = std::make_shared<SystemRowProvider>(client.loop.catalog, client.loop.database, request,
                                                               client.role, client.loop.topology);
  }
  select_sample(request);
  return client.loop.engine.execute_statement(request, statement.dml, options);
}

// Sets the statement of a QUERY or EXECUTE.
Coroutine<absl::Status> compile_request(ClientRequest& request) {
  request.retain_body();
  StatementMessage message;
  TIDEMARK_CO_RETURN_IF_ERROR(decode_statement_message(request.opcode, request.get_body(), message));
  absl::StatusOr<CompiledPointer> statement;
  if (request.opcode == Opcode::kExecute) {
    statement = co_await load_prepared_statement(request, message.statement);
  } else {
    co_await await_stage(request, Stage::kParsing);
    statement = co_await compile_for_client(request, message.statement, request.get_keyspace());
  }
  if (!statement.ok()) co_return statement.status();
  request.set_statement(*std::move(statement));
  if (!request.may_be_write) request.client->loop.admission.release_write_window(request);
  request.client->record_statement(*request.statement);
  co_return absl::OkStatus();
}

void declare_footprint(ClientRequest& request) {
  CompiledStatement& statement = *request.statement;
  if (statement.footprint == nullptr) {
    auto footprint = std::make_shared<Footprint>();
    footprint->add_statement(statement);
    statement.footprint = std::move(footprint);
  }
  request.set_footprint(*statement.footprint);
}

// Not a coroutine, for the same reason as create_dml_execution.
ResultCoroutine resume_sent_write(ClientRequest& request, const replication::WriteResult& result) {
  StatementMessage message;
  TIDEMARK_CHECK(decode_statement_message(request.opcode, request.get_body(), message).ok(), "the body has changed");
  return request.client->loop.engine.resume_write(request, request.statement->dml, message.options,
                                                  std::move(request.sent_write), result);
}

Coroutine<> serve_failed_write(RequestPointer request, replication::WriteResult write_result) {
  absl::StatusOr<QueryResult> result = co_await resume_sent_write(*request, write_result);
  if (!result.ok() && get_error_code(result.status()) == ErrorCode::kUnprepared) {
    request->get_permit().release_bytes(MemoryUse::kResults);
    result = co_await refuse_stale_statement(*request, request->prepared_id);
  }
  request->send_result(result);
}

// Takes `request` if it is a small prepared write that QueryEngine::try_send_write accepts. Otherwise serve_request
// repeats these steps, and reports their errors.
bool try_send_write(RequestPointer& request) {
  constexpr size_t kMaxBodyBytes = 4096;  // Bounds the work that may be repeated.
  if (request->statement == nullptr || !request->may_be_write || request->get_body().size() > kMaxBodyBytes ||
      request->is_blocked(Stage::kExecution) || request->is_blocked(Stage::kRepetition)) {
    return false;
  }
  ClientState& client = *request->client;
  const CompiledStatement& statement = *request->statement;
  StatementMessage message;
  if (!decode_statement_message(request->opcode, request->get_body(), message).ok() ||
      has_incomplete_value(*statement.dml, message.options.values)) {
    return false;
  }
  select_sample(*request);
  return client.loop.engine.try_send_write(*request, statement.dml, message.options, [&request](SentWrite sent) {
    request->sent_write = std::move(sent);
    request->retain_body();
    return Callback<replication::WriteResult>([request = std::move(request)](replication::WriteResult result) mutable {
      if (result.outcome != replication::Outcome::kSuccess) [[unlikely]] {
        return start_coroutine(serve_failed_write(std::move(request), std::move(result)));
      }
      prefetch_objects(*request);
      WriteResponder& responder = request->client->loop.write_responder;
      responder.add_request(std::move(request));
    });
  });
}

// For a QUERY or EXECUTE.
ResultCoroutine handle_statement(ClientRequest& request) {
  if (request.statement == nullptr) TIDEMARK_CO_RETURN_IF_ERROR(co_await compile_request(request));
  while (true) {
    declare_footprint(request);
    TIDEMARK_CO_RETURN_IF_ERROR(request.check_queue_delay());
    co_await await_stage(request, Stage::kExecution);
    if (const size_t listing_bytes = estimate_listing_bytes(*request.statement)) [[unlikely]] {
      request.retain_body();
      const bool is_reserved = co_await reserve_catalog_memory(request, MemoryUse::kListings, listing_bytes);
      if (!is_reserved)
        co_return make_error(ErrorCode::kOverloaded, "Other statements hold the node's memory for schema listings");
    }
    const bool may_repeat = prepare_repetition(request);
    absl::StatusOr<ResultCoroutine> execution = request.statement->dml != nullptr
                                                    ? create_dml_execution(request)
                                                    : execute_schema_statement(request, may_repeat);
    if (!execution.ok()) co_return execution.status();
    absl::StatusOr<QueryResult> result = co_await ResultCoroutine(*std::move(execution));
    if (result.ok()) co_return result;
    for (const MemoryUse use : {MemoryUse::kListings, MemoryUse::kResults}) request.get_permit().release_bytes(use);
    if (may_repeat && depends_on_schema(result.status())) {
      co_await await_stage(request, Stage::kRepetition);
      continue;
    }
    if (get_error_code(result.status()) != ErrorCode::kUnprepared) co_return result;
    // The table changed in a way that the compiled statement cannot follow. Nothing was executed.
    if (request.opcode == Opcode::kExecute) co_return co_await refuse_stale_statement(request, request.prepared_id);
    if (!request.allow_retry()) co_return make_schema_race_error();
    TIDEMARK_CO_RETURN_IF_ERROR(co_await compile_request(request));
  }
}

ResultCoroutine handle_prepare(ClientRequest& request) {
  co_await await_stage(request, Stage::kParsing);
  TIDEMARK_CO_ASSIGN_OR_RETURN(const std::string_view text, decode_prepare(request.get_body()));
  TIDEMARK_CO_ASSIGN_OR_RETURN(std::string body, co_await prepare_for_client(request, text));
  co_return QueryResult{std::move(body)};
}

Coroutine<> serve_request(RequestPointer request) {
  const Opcode opcode = request->opcode;
  const auto handle_request = opcode == Opcode::kBatch     ? handle_batch
                              : opcode == Opcode::kPrepare ? handle_prepare
                                                           : handle_statement;
  const absl::StatusOr<QueryResult> result = co_await handle_request(*request);
  request->send_result(result);
}

void submit_with_current_role(const RequestPointer& request) {
  ClientState& client = *request->client;
  request->record_role_revision();
  if (request->opcode == Opcode::kExecute) {
    if (const std::optional<PreparedId> id = decode_prepared_id(peek_prepared_id(request->get_body()))) {
      request->prepared_id = *id;
      if (const CompiledPointer* statement = find_prepared_statement(client, *id)) request->set_statement(*statement);
    }
  } else if (request->opcode == Opcode::kQuery) {
    request->may_be_write = is_write_frame(client, request->opcode, request->get_body());
  }
  if (request->statement != nullptr && request->may_be_write) declare_footprint(*request);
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
  RequestPointer request = std::static_pointer_cast<ClientRequest>(std::move(scheduled));
  release_superseded_schemas(request->client->loop);
  if (!try_send_write(request)) start_coroutine(serve_request(std::move(request)));
}

}  // namespace tidemark::cql
