#include "catalog/keyspace_operations.h"

#include "catalog/table_operations.h"

namespace tidemark::catalog {
namespace {

using UpdatedKeyspace = absl::StatusOr<Updated<KeyspaceDescriptor>>;

// A dropped table has one fence write in flight per shard.
constexpr size_t kMaxConcurrentTables = 64;

RegisterKey make_keyspace_key(const std::string& name) { return make_descriptor_key(DescriptorKind::kKeyspace, name); }

Edit make_keyspace_edit(EventMessage::Change change, const KeyspaceDescriptor& keyspace) {
  return make_event_edit(change, EventMessage::TARGET_KEYSPACE, keyspace.keyspace_id());
}

}  // namespace

DescriptorEditor<KeyspaceDescriptor> require_keyspace(const std::string& keyspace_name, uint64_t keyspace_id,
                                                      std::function<absl::StatusOr<Edit>(KeyspaceDescriptor&)> editor) {
  return [keyspace_name, keyspace_id, editor = std::move(editor)](
             KeyspaceDescriptor& keyspace, const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
    if (!is_expected_keyspace(keyspace, keyspace_id)) return make_not_found_error(make_keyspace_key(keyspace_name));
    return editor(keyspace);
  };
}

void create_keyspace(Context& context, KeyspaceDescriptor keyspace, Conditional conditional, ChangeCallback on_done) {
  const auto definition = std::make_shared<const KeyspaceDescriptor>(std::move(keyspace));
  const RegisterKey key = make_keyspace_key(definition->name());
  update_descriptor<KeyspaceDescriptor>(
      context, key,
      [&context, key, definition, conditional](KeyspaceDescriptor& current,
                                               const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
        if (is_visible(current)) return skip_or_fail(conditional, make_already_exists_error(key));
        if (current.state() != OBJECT_STATE_ABSENT) return Edit{};
        current = *definition;
        current.set_keyspace_id(generate_object_id(context));
        current.set_state(OBJECT_STATE_LIVE);
        return make_keyspace_edit(EventMessage::CHANGE_CREATED, current);
      },
      [&context, key, definition, conditional, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        if (result->is_changed || is_visible(result->descriptor)) return on_done(result->is_changed);
        finish_keyspace_drop(
            context, result->descriptor, result->revision,
            [&context, key, definition, conditional, on_done = std::move(on_done)](const absl::Status& status) mutable {
              if (status.ok()) return create_keyspace(context, *definition, conditional, std::move(on_done));
              on_done(absl::UnavailableError(describe_key(key) + " is still being dropped"));
            });
      });
}

void alter_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                    Editor<KeyspaceOptions> editor, ChangeCallback on_done) {
  auto edit_options = [editor = std::move(editor)](KeyspaceDescriptor& keyspace) -> absl::StatusOr<Edit> {
    TIDEMARK_RETURN_IF_ERROR(editor(*keyspace.mutable_options()));
    return make_keyspace_edit(EventMessage::CHANGE_UPDATED, keyspace);
  };
  change_descriptor<KeyspaceDescriptor>(context, make_keyspace_key(keyspace_name),
                                        require_keyspace(keyspace_name, keyspace_id, std::move(edit_options)),
                                        std::move(on_done));
}

void drop_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, Conditional conditional,
                   ChangeCallback on_done) {
  const RegisterKey key = make_keyspace_key(keyspace_name);
  update_descriptor<KeyspaceDescriptor>(
      context, key,
      [keyspace_id](KeyspaceDescriptor& keyspace, const RegisterRecord& /*parent*/) {
        if (!is_expected_keyspace(keyspace, keyspace_id)) return Edit{};
        keyspace.set_state(OBJECT_STATE_DROPPING);
        return make_silent_edit();
      },
      [&context, key, conditional, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        absl::StatusOr<bool> outcome = result->is_changed;
        if (!result->is_changed && conditional == Conditional::kNo) outcome = make_not_found_error(key);
        finish_keyspace_drop(context, result->descriptor, result->revision,
                             report_completion(std::move(outcome), std::move(on_done)));
      });
}

void rewrite_tables(Context& context, const std::string& keyspace_name, uint64_t revision,
                    std::function<void(TableDescriptor&)> editor,
                    std::function<void(const TableDescriptor&, StatusCallback)> on_table, StatusCallback on_done) {
  auto rewrite_table = [&context, keyspace_name, editor = std::move(editor), on_table = std::move(on_table)](
                           const std::string& register_name, StatusCallback on_rewritten) {
    update_descriptor<TableDescriptor>(
        context, {keyspace_name, register_name},
        [editor](TableDescriptor& table, const RegisterRecord& /*parent*/) {
          editor(table);
          return make_silent_edit();
        },
        [on_table,
         on_rewritten = std::move(on_rewritten)](const absl::StatusOr<Updated<TableDescriptor>>& result) mutable {
          result.ok() ? on_table(result->descriptor, std::move(on_rewritten)) : on_rewritten(result.status());
        });
  };
  context.registers.list_children(
      make_keyspace_key(keyspace_name), revision,
      [rewrite_table, on_done = std::move(on_done)](absl::StatusOr<std::vector<std::string>> names) mutable {
        if (!names.ok()) return on_done(names.status());
        std::erase_if(*names, [](const std::string& name) { return !has_kind(name, DescriptorKind::kTable); });
        const size_t table_count = names->size();
        run_steps(
            table_count, kMaxConcurrentTables,
            [rewrite_table, names = *std::move(names)](size_t index, StatusCallback on_rewritten) {
              rewrite_table(names[index], std::move(on_rewritten));
            },
            std::move(on_done));
      });
}

void finish_keyspace_drop(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                          StatusCallback on_done) {
  if (keyspace.state() != OBJECT_STATE_DROPPING) return on_done(absl::OkStatus());
  const uint64_t keyspace_id = keyspace.keyspace_id();
  auto free_name = [keyspace_id](KeyspaceDescriptor& current, const RegisterRecord& /*parent*/) {
    if (current.state() != OBJECT_STATE_DROPPING || current.keyspace_id() != keyspace_id) return Edit{};
    current.set_state(OBJECT_STATE_ABSENT);
    current.clear_options();
    current.clear_user_types();
    return make_keyspace_edit(EventMessage::CHANGE_DROPPED, current);
  };
  rewrite_tables(
      context, keyspace.name(), revision,
      [keyspace_id](TableDescriptor& table) {
        if (is_visible(table) && table.keyspace_id() == keyspace_id) table.set_state(OBJECT_STATE_DROPPING);
      },
      [&context](const TableDescriptor& table, StatusCallback on_dropped) {
        finish_table_operation(context, table, std::move(on_dropped));
      },
      [&context, key = make_keyspace_key(keyspace.name()), free_name,
       on_done = std::move(on_done)](const absl::Status& status) mutable {
        if (!status.ok()) return on_done(status);
        change_descriptor<KeyspaceDescriptor>(context, key, free_name, discard_value(std::move(on_done)));
      });
}

}  // namespace tidemark::catalog
