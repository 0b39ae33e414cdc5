// Merges the options of a table or keyspace that two histories have altered.
#pragma once

#include "catalog/descriptors.pb.h"
#include "catalog/statement_times.h"

namespace tidemark::catalog {

// Returns a time that advances with each ALTER of the object's options, and never with a GRANT, ADD or CREATE of this
// release.
template <typename Descriptor>
ClockMicros get_alteration_micros(const Descriptor& descriptor) {
  return get_removal_micros(complete_statement_times(descriptor.statement_times(), descriptor.change_micros()),
                            kOptionsSubject);
}

// Lets a later merge know that `merged` includes the last ALTER of `returning`.
template <typename Descriptor>
void raise_alteration_micros(Descriptor& merged, const Descriptor& returning) {
  const ClockMicros alteration_micros = get_alteration_micros(returning);
  if (alteration_micros > get_alteration_micros(merged))
    record_replacement(kOptionsSubject, alteration_micros, *merged.mutable_statement_times());
}

// Each option has the value of `later` if that differs from `base`, and otherwise that of `earlier`. If no option of
// `later` differs, its ALTER has confirmed them, and the result is `later`.
TableOptions merge_options(const TableOptions& base, const TableOptions& earlier, const TableOptions& later);
KeyspaceOptions merge_options(const KeyspaceOptions& base, const KeyspaceOptions& earlier,
                              const KeyspaceOptions& later);

}  // namespace tidemark::catalog
