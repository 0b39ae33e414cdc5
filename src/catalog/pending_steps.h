// The record of a change names the steps that must follow its decision, until some node has run them. So the replicas
// of the register finish a change whose coordinator has failed (docs/catalog.md).
#pragma once

#include <string>

#include "catalog/descriptor_update.h"

namespace tidemark::catalog {

struct PlannedSteps {
  std::string serialized_steps;        // For RegisterRecord.pending_steps.
  bool includes_earlier_steps = true;  // The update's own steps do not finish them all.
};

// Returns the steps of the revision that `edit` derives from `current`.
PlannedSteps plan_steps(const Context& context, const RegisterRecord& current, const Edit& edit);

// Runs the steps of `edit`, which `record` includes.
void run_edit_steps(Context& context, const RegisterKey& key, const RegisterRecord& record, const Edit& edit,
                    StatusCallback on_done);

// Returns the last revision that added to the pending steps of `record`, or zero if it has none.
uint64_t get_pending_revision(const RegisterRecord& record);

// Whether `record` still names a floor of `max_revision` or an earlier one.
bool has_pending_floor(const RegisterRecord& record, uint64_t max_revision);

// Runs the steps that `record` names, and removes them from it.
void finish_pending_steps(Context& context, const RegisterKey& key, const RegisterRecord& record,
                          StatusCallback on_done);

}  // namespace tidemark::catalog
