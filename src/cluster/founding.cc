#include "cluster/founding.h"

#include "base/check.h"

namespace tidemark::cluster {

void found_cluster(ClusterRecord& record, uint64_t founding_id, format::FormatVersion format) {
  TIDEMARK_CHECK(record.revision() == 1 && record.founding_id() == 0 && founding_id != 0,
                 "revision={} founding_id={:016x}", record.revision(), record.founding_id());
  record.set_founding_id(founding_id);
  set_active_format(record, format);
  if (format >= format::kFormat5) record.mutable_timestamp_schedule()->set_has_default_lead(true);
  record.set_configuration_id(record.cluster_id());
  record.set_cluster_id(founding_id);
}

void set_active_format(ClusterRecord& record, format::FormatVersion format) {
  record.set_active_format(format);
  if (format > 1) record.set_required_release(std::string(format::get_first_release(format)));
}

uint64_t get_configuration_id(const ClusterRecord& record) {
  return record.configuration_id() != 0 ? record.configuration_id() : record.cluster_id();
}

bool is_founding_disk(const ClusterRecord& record, NodeId node_id, uint64_t disk_id) {
  const Member* member = find_member(record, node_id);
  return member != nullptr && member->founding_disk_id() == disk_id;
}

}  // namespace tidemark::cluster
