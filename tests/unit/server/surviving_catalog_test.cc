#include "server/recovery/surviving_catalog.h"

#include <gtest/gtest.h>

#include "catalog/recovery_ids.h"

namespace tidemark::server {
namespace {

using Recoveries = std::map<uint64_t, replication::proto::Recovery>;

replication::proto::Recovery make_recovery(int kept_count) {
  replication::proto::Recovery recovery;
  for (int region = 0; region < 3; ++region) recovery.add_fork_counts(region < kept_count ? 1 : 0);
  return recovery;
}

// Returns a register with five updates, of which two follow the recovery of `generation` by release 0.5.
catalog::RegisterRecord infer_record(uint64_t generation, const Recoveries& recoveries) {
  const auto surviving = std::make_unique<SurvivingCatalog>();
  catalog::RegisterRecord& record = surviving->registers[0][{"app", "items"}];
  record.set_revision(catalog::compute_recovered_revision(generation, 0) + 2);
  for (uint64_t update_id = 1; update_id <= 5; ++update_id) record.add_update_ids(update_id);
  surviving->infer_continued_revisions(0, recoveries);
  return record;
}

TEST(SurvivingCatalogTest, UpdateIdsShowRevisionBeforeSingleRecovery) {
  const catalog::RegisterRecord record = infer_record(256, {{256, make_recovery(1)}, {512, make_recovery(3)}});
  EXPECT_TRUE(includes_revision(record, 3));
  EXPECT_FALSE(includes_revision(record, 4));
}

TEST(SurvivingCatalogTest, InfersNothingAfterSeveralRecoveriesOrMerge) {
  EXPECT_FALSE(includes_revision(infer_record(512, {{256, make_recovery(1)}, {512, make_recovery(1)}}), 1));
  EXPECT_FALSE(includes_revision(infer_record(256, {{256, make_recovery(2)}}), 1));
}

}  // namespace
}  // namespace tidemark::server
