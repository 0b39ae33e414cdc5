#include "cli/archive/archive_source.h"

#include <thread>

#include "cli/backup/schema_reader.h"
#include "model/token.h"

namespace tidemark::cli {
namespace {

class ClusterSource final : public ArchiveSource {
 public:
  ClusterSource(ClusterClient& client, std::string keyspace_name)
      : client_(client), keyspace_name_(std::move(keyspace_name)) {}

  absl::StatusOr<ClockMicros> read_clock() override {
    TIDEMARK_ASSIGN_OR_RETURN(const backup::ArchiveReadReply reply, read_records({}));
    client_.observe_cluster_time(reply.clock_micros());
    return reply.clock_micros();
  }

  void wait_until(ClockMicros time_micros) override {
    const ClockMicros now_micros = client_.estimate_cluster_time();
    if (time_micros > now_micros) std::this_thread::sleep_for(std::chrono::microseconds(time_micros - now_micros));
  }

  absl::StatusOr<cluster::ClusterRecord> fetch_record() override { return client_.fetch_record(); }

  absl::StatusOr<backup::Schema> read_schema() override {
    client_.refresh_status();
    return cli::read_schema(client_, keyspace_name_, RoleSelection::kNone, nullptr, UnfinishedDrops::kList);
  }

  absl::StatusOr<ClockMicros> enforce_history(const catalog::KeyspaceDescriptor& keyspace) override {
    backup::KeyspaceGuard request;
    request.set_name(keyspace.name());
    request.set_keyspace_id(keyspace.keyspace_id());
    const RequestTarget target{to_underlying(get_partition_shard(keyspace.name()))};
    TIDEMARK_ASSIGN_OR_RETURN(const auto reply,
                              client_.call_replica<backup::ArchiveReadReply>(target, "/v1/archive/enforce", request));
    return reply.clock_micros();
  }

  absl::StatusOr<backup::ArchiveReadReply> read_records(const backup::ArchiveReadRequest& request) override {
    return client_.call_replica<backup::ArchiveReadReply>({request.shard()}, "/v1/archive/read", request);
  }

 private:
  ClusterClient& client_;
  std::string keyspace_name_;
};

}  // namespace

std::unique_ptr<ArchiveSource> create_archive_source(ClusterClient& client, std::string keyspace_name) {
  return std::make_unique<ClusterSource>(client, std::move(keyspace_name));
}

}  // namespace tidemark::cli
