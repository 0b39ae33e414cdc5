#include "cql/session/batch_handler.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "cql/error.h"
#include "cql/protocol/request.h"
#include "cql/session/statement_store.h"

namespace tidemark::cql {
namespace {

using Stage = ClientRequest::Stage;

// A prepared entry takes a few bytes of the request, but executing it takes time in proportion to its statement.
constexpr size_t kMaxPreparedTextBytes = size_t{16} << 20;
constexpr size_t kMaxPreparedTermCount = size_t{1} << 21;

constexpr size_t kEntriesPerCostUnit = 64;
// A small batch never waits for credit.
constexpr size_t kMinEntriesPerStep = 16;

// Compiles the entries of one batch concurrently.
class BatchCompiler {
 public:
  BatchCompiler(ClientRequest& request, const BatchMessage& message)
      : request_(request), message_(message), entries_(message.entries.size()) {}

  Coroutine<absl::StatusOr<std::vector<BatchEntry>>> compile_entries() {
    start_coroutine(start_compilations(), compilations_.make_callback([] {}));
    co_await compilations_.wait_for_all();
    TIDEMARK_CO_RETURN_IF_ERROR(status_);
    TIDEMARK_CO_RETURN_IF_ERROR(
        check_batch_user_types(*request_.client, entries_, [this](size_t index) { return find_entry_id(index); }));
    co_return std::move(entries_);
  }

 private:
  [[nodiscard]] std::optional<PreparedId> find_entry_id(size_t index) const {
    const BatchMessage::Entry& entry = message_.entries[index];
    return entry.is_prepared ? decode_prepared_id(entry.statement) : std::nullopt;
  }

  Coroutine<> start_compilations() {
    for (size_t index = 0, step_index = 0; index < entries_.size() && status_.ok(); ++index) {
      if (index > step_index + kMinEntriesPerStep && !request_.has_credit()) {
        co_await request_.await_step();
        if (!status_.ok()) break;
        step_index = index;
      }
      if ((index + 1) % kEntriesPerCostUnit == 0) request_.charge_cost(1);
      const BatchMessage::Entry& entry = message_.entries[index];
      const std::optional<PreparedId> id = find_entry_id(index);
      if (const CompiledPointer* statement = id ? find_prepared_statement(*request_.client, *id) : nullptr) {
        set_statement(index, **statement);
      } else if (entry.is_prepared) {
        load_prepared_entry(index);
      } else {
        start_coroutine(compile_for_client(request_, entry.statement, request_.get_keyspace()),
                        compilations_.make_callback([this, index](const absl::StatusOr<CompiledPointer>& statement) {
                          finish_compilation({index}, statement);
                        }));
      }
    }
  }

  // Entries with the same id share one compilation, whose cost depends on the statement and not on the request's size.
  void load_prepared_entry(size_t index) {
    const std::string_view id_bytes = message_.entries[index].statement;
    std::vector<size_t>& indexes = loading_indexes_[id_bytes];
    indexes.push_back(index);
    if (indexes.size() > 1) return;
    start_coroutine(load_prepared_statement(request_, id_bytes),
                    compilations_.make_callback([this, id_bytes](const absl::StatusOr<CompiledPointer>& statement) {
                      finish_compilation(loading_indexes_.extract(id_bytes).mapped(), statement);
                    }));
  }

  void finish_compilation(const std::vector<size_t>& indexes, const absl::StatusOr<CompiledPointer>& statement) {
    status_.Update(statement.status());
    if (statement.ok()) {
      for (const size_t index : indexes) set_statement(index, **statement);
    }
  }

  void set_statement(size_t index, const CompiledStatement& statement) {
    if (statement.dml == nullptr || statement.dml->is_select()) {
      return status_.Update(
          make_invalid_error("Invalid statement in batch: only UPDATE, INSERT and DELETE statements are allowed"));
    }
    if (index == 0) request_.client->record_statement(statement);
    const BatchMessage::Entry& entry = message_.entries[index];
    if (entry.is_prepared) add_prepared_size(statement);
    entries_[index] = {statement.dml,
                       absl::MakeConstSpan(message_.values).subspan(entry.first_value_index, entry.value_count)};
  }

  void add_prepared_size(const CompiledStatement& statement) {
    prepared_text_bytes_ += statement.text_bytes;
    prepared_term_count_ += statement.term_count;
    if (status_.ok() &&
        (prepared_text_bytes_ > kMaxPreparedTextBytes || prepared_term_count_ > kMaxPreparedTermCount)) {
      status_ = make_invalid_error("Batch too large: its prepared statements exceed {} bytes of text or {} terms",
                                   kMaxPreparedTextBytes, kMaxPreparedTermCount);
    }
  }

  ClientRequest& request_;
  const BatchMessage& message_;
  std::vector<BatchEntry> entries_;
  std::map<std::string_view, std::vector<size_t>> loading_indexes_;  // By prepared id.
  CallbackGroup compilations_;
  size_t prepared_text_bytes_ = 0;
  size_t prepared_term_count_ = 0;
  absl::Status status_;
};

Footprint make_footprint(absl::Span<const BatchEntry> entries) {
  Footprint footprint;
  const Statement* previous = nullptr;
  for (const BatchEntry& entry : entries) {
    if (std::exchange(previous, entry.statement.get()) != entry.statement.get()) footprint.add_statement(*previous);
  }
  return footprint;
}

const BatchMessage::Entry& get_stale_entry(const BatchMessage& message, const absl::Status& error) {
  const std::string index_text = get_error_details(error);
  size_t index = 0;
  TIDEMARK_CHECK(absl::SimpleAtoi(index_text, &index) && index < message.entries.size(), "stale entry index={}",
                 index_text);
  return message.entries[index];
}

}  // namespace

ResultCoroutine handle_batch(ClientRequest& request) {
  request.retain_body();
  const absl::StatusOr<BatchMessage> message = decode_batch(request.get_body());
  if (!message.ok()) co_return message.status();
  if (!std::ranges::all_of(message->entries, &BatchMessage::Entry::is_prepared))
    co_await await_stage(request, Stage::kParsing);
  while (true) {
    BatchCompiler compiler(request, *message);
    TIDEMARK_CO_ASSIGN_OR_RETURN(std::vector<BatchEntry> entries, co_await compiler.compile_entries());
    request.set_footprint(make_footprint(entries));
    TIDEMARK_CO_RETURN_IF_ERROR(request.check_queue_delay());
    co_await await_stage(request, Stage::kExecution);
    const bool may_repeat = request.is_blocked(Stage::kRepetition);
    absl::StatusOr<QueryResult> result = co_await request.client->loop.engine.execute_batch(
        request, message->kind, std::move(entries), message->consistency);
    if (may_repeat && depends_on_schema(result.status())) {
      co_await await_stage(request, Stage::kRepetition);
      continue;
    }
    if (result.ok() || get_error_code(result.status()) != ErrorCode::kUnprepared) co_return result;
    const BatchMessage::Entry& entry = get_stale_entry(*message, result.status());
    if (entry.is_prepared) co_return co_await refuse_stale_statement(request, *decode_prepared_id(entry.statement));
    if (!request.allow_retry()) co_return make_schema_race_error();
  }
}

}  // namespace tidemark::cql
