#include "model/explicit_timestamp.h"

#include "model/import_state.h"
#include "model/mutation.h"

namespace tidemark {

std::string make_release_mutation(const StoreName& store_name, ClockMicros now_micros) {
  MutationBuilder builder(kImportStore, kReleasePartitionKey);
  builder.begin_row(make_import_row_key(store_name));
  builder.set_cell(kReleaseId, {});
  builder.set_cell(kReindexingId, {}, kBackfillReleaseDelay.count());
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {.clock_micros = now_micros});
  return mutation;
}

}  // namespace tidemark
