#include "query_harness.h"

#include <thread>

#include "base/check.h"
#include "base/status_macros.h"
#include "cql/types/json.h"
#include "model/mutation.h"

namespace tidemark::cql {
namespace {

using replication::Outcome;

constexpr ClockMicros kStartMicros = 1'700'000'000'000'000;

std::string take_word(std::string& text) {
  std::string word = text.substr(0, text.find(' '));
  text.erase(0, word.size() + 1);
  return word;
}

void add_attribute(catalog::TableDescriptor& table, std::string column) {
  static const std::map<std::string, catalog::AttributeKind> kKinds = {{"key", catalog::ATTRIBUTE_KIND_PARTITION_KEY},
                                                                       {"asc", catalog::ATTRIBUTE_KIND_CLUSTERING},
                                                                       {"desc", catalog::ATTRIBUTE_KIND_CLUSTERING},
                                                                       {"static", catalog::ATTRIBUTE_KIND_STATIC}};
  catalog::Attribute& attribute = *table.add_attributes();
  attribute.set_attribute_id(table.attributes_size());
  attribute.set_keeps_decimal_scales(true);
  attribute.set_key_index(table.attributes_size());
  const std::string word = take_word(column);
  if (kKinds.contains(word)) attribute.set_kind(kKinds.at(word));
  attribute.set_is_descending(word == "desc");
  attribute.set_name(kKinds.contains(word) ? take_word(column) : word);
  attribute.set_cql_type(column);
}

TypePtr read_type(ByteReader& reader) {
  const auto read_string = [&] { return std::string(reader.read_bytes(read_big_endian<uint16_t>(reader))); };
  Type type{static_cast<TypeKind>(read_big_endian<uint16_t>(reader))};
  if (type.kind == TypeKind{0} && read_string().ends_with("DurationType")) type.kind = TypeKind::kDuration;
  if (type.kind == TypeKind::kUserType) std::tie(type.keyspace, type.name) = std::pair{read_string(), read_string()};
  size_t count = type.is_scalar() ? 0 : type.kind == TypeKind::kMap ? 2 : 1;
  if (type.kind >= TypeKind::kUserType) count = read_big_endian<uint16_t>(reader);
  for (; count > 0; --count) {
    if (type.kind == TypeKind::kUserType) type.field_names.push_back(read_string());
    type.parameters.push_back(read_type(reader));
  }
  return std::make_shared<const Type>(std::move(type));
}

// Decodes a RESULT body as a driver does.
TestPage decode_page(std::string_view body, const Statement& statement) {
  ByteReader reader(body);
  TestPage page;
  if (read_big_endian<int32_t>(reader) == 1) return page;
  const auto flags = read_big_endian<int32_t>(reader);
  std::vector<TypePtr> types(read_big_endian<int32_t>(reader));
  if ((flags & 2) != 0) page.paging_state = read_value(reader).bytes;
  for (size_t index = 0; index < types.size(); ++index) {
    if ((flags & 4) != 0) {
      types[index] = statement.get_result_columns().at(index).type;
      continue;
    }
    for (int count = index == 0 ? 3 : 1; count > 0; --count) reader.read_bytes(read_big_endian<uint16_t>(reader));
    types[index] = read_type(reader);
  }
  page.rows.resize(read_big_endian<int32_t>(reader));
  for (std::string& row : page.rows) {
    for (const TypePtr& type : types) append_json(row.append(row.empty() ? "" : " "), *type, read_value(reader));
  }
  TIDEMARK_CHECK(reader.is_ok() && reader.is_at_end(), "the result of {} bytes is malformed", body.size());
  return page;
}

}  // namespace

QueryHarness::QueryHarness() { keyspace_.set_name("ks"); }

void QueryHarness::define_table(const std::string& name, const std::vector<std::string>& columns,
                                const StoreName& store_name) {
  catalog::TableDescriptor table;
  table.set_keyspace_name("ks");
  table.set_name(name);
  table.set_keyspace_id(keyspace_id);
  table.set_table_id(store_name.table_id);
  table.set_generation(store_name.generation);
  table.mutable_generation_start()->set_generation(store_name.generation);
  table.mutable_generation_start()->set_clock_micros(generation_start_micros);
  table.mutable_generation_start()->set_is_truncation(latest_tables_.contains(name));
  table.set_store_format(store_name.format);
  table.mutable_options()->set_keeps_tombstones(keeps_tombstones);
  for (const std::string& column : columns) add_attribute(table, column);
  if (!indexed_column.empty()) {
    catalog::IndexDescriptor& index = *table.add_indexes();
    index.set_name("test_index");
    index.set_attribute_name(indexed_column);
    index.set_definition("unknown to the store");
  }
  const auto keyspace = std::make_shared<catalog::CachedKeyspace>();
  keyspace->descriptor = keyspace_;
  const auto cached = std::make_shared<catalog::CachedTable>();
  cached->keyspace = keyspace;
  cached->update_id = generate_random();
  cached->compiled_schema = TableSchema::create_schema(keyspace_, table).value();
  const catalog::TablePointer previous = std::exchange(latest_tables_[name], cached);
  if (!previous) return;
  const StoreName& old_name = static_cast<const TableSchema*>(previous->compiled_schema.get())->store_name;
  for (size_t shard = 0; shard < kShardCount && old_name != store_name; ++shard) {
    store_.apply_mutation(static_cast<ShardId>(shard), make_fence_mutation(old_name));
  }
}

void QueryHarness::define_type(const std::string& name, const std::vector<std::string>& fields) {
  auto& types = *keyspace_.mutable_user_types();
  types.erase(std::remove_if(types.begin(), types.end(), [&](const auto& type) { return type.name() == name; }),
              types.end());
  catalog::UserType& type = *types.Add();
  type.set_name(name);
  for (std::string text : fields) {
    catalog::TypeField& field = *type.add_fields();
    field.set_name(take_word(text));
    field.set_cql_type(text);
  }
}

absl::StatusOr<std::shared_ptr<Statement>> QueryHarness::prepare_text(std::string_view text) {
  TokenCursor cursor(text);
  TIDEMARK_ASSIGN_OR_RETURN(std::shared_ptr<Statement> statement, Statement::parse_statement(cursor, "ks"));
  std::optional<absl::Status> status;
  start_coroutine(engine.prepare_statement(*this, *statement),
                  [&](absl::Status result) { status = std::move(result); });
  while (!status) run_task();
  TIDEMARK_RETURN_IF_ERROR(*status);
  return statement;
}

absl::StatusOr<TestPage> QueryHarness::execute_prepared(const std::shared_ptr<Statement>& statement,
                                                        const QueryOptions& options) {
  std::optional<absl::StatusOr<QueryResult>> result;
  start_coroutine(engine.execute_statement(*this, statement, options),
                  [&](absl::StatusOr<QueryResult> value) { result = std::move(value); });
  while (!result) run_task();
  TIDEMARK_RETURN_IF_ERROR(result->status());
  return decode_page((*result)->body, *statement);
}

absl::StatusOr<TestPage> QueryHarness::execute_text(std::string_view text, const QueryOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::shared_ptr<Statement> statement, prepare_text(text));
  return execute_prepared(statement, options);
}

std::vector<std::string> QueryHarness::read_all_rows(std::string_view text, int32_t page_size) {
  TestPage result;
  do {
    const auto page = execute_text(text, {.page_size = page_size, .paging_state = result.paging_state});
    if (!page.ok()) return {std::string(page.status().message())};
    result.rows.insert(result.rows.end(), page->rows.begin(), page->rows.end());
    result.paging_state = page->paging_state;
  } while (!result.paging_state.empty());
  return result.rows;
}

void QueryHarness::run_task() {
  TIDEMARK_CHECK(!tasks_.empty(), "the request waits for nothing");
  auto entry = tasks_.extract(tasks_.begin());
  now_ = std::max(now_, entry.key());
  entry.mapped()();
}

clock::ClockReference QueryHarness::read_clock_reference() const {
  if (!has_clock_bounds) return {.time = now_, .schedule = timestamp_schedule};
  const Duration time = std::chrono::microseconds(kStartMicros) + now_.time_since_epoch();
  return {.time = now_, .earliest = time, .latest = time, .are_bounds_current = true, .schedule = timestamp_schedule};
}

std::optional<ClockMicros> QueryHarness::read_clock() {
  if (!is_clock_synchronized) return std::nullopt;
  return kStartMicros + now_.time_since_epoch() / std::chrono::microseconds(1);
}

std::optional<clock::AssignedVersion> QueryHarness::assign_version(const clock::RequestStart& start,
                                                                   ClockMicros min_micros) {
  const std::optional<ClockMicros> now_micros = read_clock();
  if (!now_micros) return std::nullopt;
  const MonotonicTime start_time = std::min(start.time, now_);
  const ClockMicros start_micros = *now_micros - (now_ - start_time) / std::chrono::microseconds(1);
  return clock::AssignedVersion{{std::max(start_micros, min_micros), ++version_count_, 1},
                                {.time = start_time, .is_retry = is_request_retry},
                                *now_micros,
                                is_request_late ? *now_micros : 0};
}

void QueryHarness::run_on_worker(Task computation, Task on_done) {
  ++computation_count;
  std::thread(std::ref(computation)).join();
  defer_task(std::move(on_done));
}

replication::WriteResult QueryHarness::take_result() {
  if (forced_results.empty()) return {Outcome::kSuccess};
  replication::WriteResult result = forced_results.front();
  forced_results.pop_front();
  return result;
}

void QueryHarness::write_mutation(const clock::AssignedVersion& /*assigned*/, ShardId shard_id, std::string mutation,
                                  Callback<replication::WriteResult> on_done) {
  TIDEMARK_CHECK(validate_mutation(mutation).ok(), "the engine wrote an invalid mutation");
  ++write_count;
  if (holds_writes) return held_writes.push_back(std::move(on_done));
  if (const auto result = take_result(); result.outcome != Outcome::kSuccess) return on_done(result);
  on_done({store_.apply_mutation(shard_id, mutation) == ApplyResult::kApplied ? Outcome::kSuccess : Outcome::kFenced});
}

void QueryHarness::write_batch(const clock::AssignedVersion& /*assigned*/, std::vector<batch::Part> parts,
                               Callback<replication::WriteResult> on_done) {
  if (const auto result = take_result(); result.outcome != Outcome::kSuccess) return on_done(result);
  for (const batch::Part& part : parts) {
    if (store_.is_fenced(part.shard_id, part.mutation)) return on_done({Outcome::kFenced});
  }
  for (const batch::Part& part : parts) store_.apply_mutation(part.shard_id, part.mutation);
  on_done({Outcome::kSuccess});
}

void QueryHarness::read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                             Callback<replication::ReadResult> on_done) {
  if (level == replication::ReadLevel::kPublishing) return on_done({Outcome::kSuccess});
  last_read_level = level;
  last_read_request = request;
  ++read_count;
  replication::ReadResult result{take_result().outcome};
  store_.read_rows(shard_id, request, [&](const absl::StatusOr<std::string>& rows) {
    if (absl::IsFailedPrecondition(rows.status())) result.outcome = Outcome::kFenced;
    TIDEMARK_CHECK(rows.ok() || result.outcome == Outcome::kFenced, "read failed: {}", rows.status().ToString());
    result.rows = rows.value_or("");
  });
  if (read_delay == Duration{}) return on_done(std::move(result));
  schedule_task(read_delay, [on_done = std::move(on_done), result]() mutable { on_done(result); });
}

const catalog::TablePointer* QueryHarness::find_table(std::string_view /*keyspace_name*/, std::string_view table_name) {
  const auto found = cached_tables_.find(table_name);
  return found == cached_tables_.end() ? nullptr : &found->second;
}

void QueryHarness::load_table(std::string_view keyspace_name, std::string_view table_name, catalog::Freshness freshness,
                              catalog::ResultCallback<catalog::TablePointer> on_done) {
  const auto latest = latest_tables_.find(table_name);
  if (keyspace_name != "ks" || latest == latest_tables_.end()) return on_done(absl::NotFoundError("no such table"));
  catalog::TablePointer& cached = cached_tables_[latest->first];
  if (!cached || freshness == catalog::Freshness::kStrong) cached = latest->second;
  on_done(cached);
}

}  // namespace tidemark::cql
