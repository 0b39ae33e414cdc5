#include "server/recovery/catalog_plan.h"

#include <gtest/gtest.h>

#include "model/mutation.h"

namespace tidemark::server {
namespace {

// Returns the descriptor with which a recovery continues a table in backfill mode whose surviving revision is 1.
catalog::TableDescriptor recover_backfill_table(uint64_t floor_revision) {
  catalog::TableDescriptor table;
  table.set_table_id(1000);
  table.set_generation(1);
  table.set_state(catalog::OBJECT_STATE_LIVE);
  table.mutable_options()->set_keeps_tombstones(true);
  const catalog::RegisterKey key = catalog::make_descriptor_key(catalog::DescriptorKind::kTable, "shop", "items");
  SurvivingCatalog surviving;
  catalog::RegisterRecord& record = surviving.registers[0][key];
  record.set_revision(1);
  record.set_value(table.SerializeAsString());
  surviving.change_revisions[table.table_id()] = {floor_revision};

  replication::proto::RecoveryPlan plan;
  plan.mutable_recovery()->set_generation(2);
  std::set<std::string> notes;
  continue_catalog(surviving, {}, plan, notes);
  record.Clear();
  EXPECT_TRUE(expand_mutation(plan.mutations(0), [&](RecordKind, std::string_view, std::string_view row) {
    Cell cell;
    EXPECT_TRUE(RecordReader(row).read_cell(cell) && record.ParseFromString(std::string(cell.value)));
  }));
  return parse_visible_table(key, record).value_or(catalog::TableDescriptor());
}

TEST(CatalogPlanTest, EndsBackfillModeOnlyIfAChangeOfTheTableIsLost) {
  EXPECT_TRUE(recover_backfill_table(/*floor_revision=*/1).options().keeps_tombstones());
  EXPECT_FALSE(recover_backfill_table(/*floor_revision=*/2).options().keeps_tombstones());
}

}  // namespace
}  // namespace tidemark::server
