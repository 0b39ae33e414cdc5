#include "catalog/removal_notice.h"

#include "model/history.h"
#include "model/token.h"

namespace tidemark::catalog {
namespace {

std::optional<RemovalNotice> make_notice(const KeyspaceDescriptor& keyspace, const RegisterRecord& /*parent*/) {
  if (keyspace.options().history_retention_seconds() == 0) return std::nullopt;
  RemovalNotice notice;
  *notice.mutable_keyspace() = keyspace;
  return notice;
}

std::optional<RemovalNotice> make_notice(const TableDescriptor& table, const RegisterRecord& parent) {
  const KeyspaceDescriptor keyspace = parse_descriptor<KeyspaceDescriptor>(parent).value_or(KeyspaceDescriptor());
  std::optional<RemovalNotice> notice =
      keyspace.keyspace_id() == table.keyspace_id() ? make_notice(keyspace, {}) : std::nullopt;
  if (notice) *notice->mutable_table() = table;
  return notice;
}

// A second statement can overtake a truncation, or raise its removal time.
bool is_same_removal(const RemovalNotice& left, const RemovalNotice& right) {
  return left.has_keyspace() == right.has_keyspace() && left.table().state() == right.table().state() &&
         left.table().next_generation_start().clock_micros() == right.table().next_generation_start().clock_micros();
}

void store_notice(const Environment& environment, const RemovalNotice& notice, StatusCallback on_done) {
  const std::optional<ClockMicros> now_micros = environment.read_clock();
  if (!now_micros) return on_done(absl::UnavailableError("the clock is not synchronized"));
  const KeyspaceDescriptor& keyspace = notice.keyspace();
  std::string mutation =
      make_history_mutation({keyspace.keyspace_id(), keyspace.options().history_retention_seconds()},
                            {.clock_micros = *now_micros}, HistoryKind::kRemovalNotice, notice.SerializeAsString());
  environment.shard_client.write_mutation(
      get_partition_shard(keyspace.name()), {.mutation = std::move(mutation), .version_micros = *now_micros},
      [on_done = std::move(on_done)](const replication::WriteResult& result) mutable {
        on_done(result.outcome == replication::Outcome::kSuccess
                    ? absl::OkStatus()
                    : absl::UnavailableError("too few replicas stored the removal in the keyspace's history"));
      });
}

}  // namespace

template <typename Descriptor>
void finish_removal(Context& context, const RegisterKey& key, const DescriptorEditor<Descriptor>& editor,
                    StatusCallback on_done, const RemovalNotice& stored_notice) {
  const auto missing_notice = std::make_shared<std::optional<RemovalNotice>>();  // As of the editor's last run.
  change_descriptor<Descriptor>(
      context, key,
      [editor, stored_notice, missing_notice](Descriptor& descriptor,
                                              const RegisterRecord& parent) -> absl::StatusOr<Edit> {
        missing_notice->reset();
        std::optional<RemovalNotice> notice = make_notice(descriptor, parent);
        if (!notice || is_same_removal(*notice, stored_notice)) return editor(descriptor, parent);
        Descriptor edited = descriptor;
        absl::StatusOr<Edit> edit = editor(edited, parent);
        if (!edit.ok() || !edit->is_changed) return edit;
        *missing_notice = std::move(notice);
        return Edit{};
      },
      [&context, key, editor, missing_notice,
       on_done = std::move(on_done)](const absl::StatusOr<bool>& is_changed) mutable {
        if (!is_changed.ok() || !*missing_notice) return on_done(is_changed.status());
        store_notice(context.environment, **missing_notice,
                     [&context, key, editor, notice = **missing_notice,
                      on_done = std::move(on_done)](const absl::Status& status) mutable {
                       status.ok() ? finish_removal(context, key, editor, std::move(on_done), notice) : on_done(status);
                     });
      });
}

template void finish_removal(Context&, const RegisterKey&, const DescriptorEditor<TableDescriptor>&, StatusCallback,
                             const RemovalNotice&);
template void finish_removal(Context&, const RegisterKey&, const DescriptorEditor<KeyspaceDescriptor>&, StatusCallback,
                             const RemovalNotice&);

}  // namespace tidemark::catalog
