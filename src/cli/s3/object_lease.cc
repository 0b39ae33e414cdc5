#include "cli/s3/object_lease.h"

#include <fmt/format.h>

#include <condition_variable>
#include <random>

#include "base/status_macros.h"

namespace tidemark::cli {
namespace {

constexpr int kRenewalsPerPeriod = 8;

std::string make_holder_id() {
  std::random_device random;
  return fmt::format("{:016x}", std::uniform_int_distribution<uint64_t>()(random));
}

// Returns an object with kAbsentVersion if there is none.
absl::StatusOr<StoredObject> read_lease(ObjectStore& store, const std::string& name) {
  absl::StatusOr<StoredObject> object = store.get_object(name);
  if (absl::IsNotFound(object.status())) return StoredObject();
  return object;
}

// Returns the version that stayed for `expiry_period`, kAbsentVersion, or nullopt if the lease is being renewed.
absl::StatusOr<std::optional<std::string>> wait_for_expiry(ObjectStore& store, const std::string& name,
                                                           ObjectLease::Clock::duration expiry_period) {
  TIDEMARK_ASSIGN_OR_RETURN(const StoredObject first, read_lease(store, name));
  if (first.version == kAbsentVersion) return first.version;
  fmt::print(stderr, "Waiting up to {} s for the lock of an earlier command.\n",
             std::chrono::ceil<std::chrono::seconds>(expiry_period).count());
  for (int poll_index = 0; poll_index < kRenewalsPerPeriod; ++poll_index) {
    std::this_thread::sleep_for(expiry_period / kRenewalsPerPeriod);
    TIDEMARK_ASSIGN_OR_RETURN(const StoredObject current, read_lease(store, name));
    if (current.version == kAbsentVersion) return current.version;
    if (current.version != first.version) return std::nullopt;
  }
  return first.version;
}

// `name` must exist.
absl::Status check_conditional_writes(ObjectStore& store, const std::string& name) {
  for (const std::string_view version : {kAbsentVersion, std::string_view("\"00000000000000000000000000000000\"")}) {
    absl::Status status = store.put_object(name, "probe", version).status();
    if (status.ok()) {
      TIDEMARK_RETURN_IF_ERROR(store.delete_object(name));
      return absl::FailedPreconditionError("the S3 server ignores If-Match or If-None-Match on PUT; both are needed");
    }
    if (!absl::IsAborted(status)) return status;
  }
  return absl::OkStatus();
}

}  // namespace

ObjectLease::ObjectLease(ObjectStore& store, std::string name, Clock::duration expiry_period, std::string version)
    : store_(store),
      name_(std::move(name)),
      expiry_period_(expiry_period),
      holder_id_(make_holder_id()),
      version_(std::move(version)) {}

absl::StatusOr<std::unique_ptr<ObjectLease>> ObjectLease::acquire_lease(ObjectStore& store, const std::string& name,
                                                                        Clock::duration expiry_period) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::optional<std::string> version, wait_for_expiry(store, name, expiry_period));
  if (!version) return nullptr;
  std::unique_ptr<ObjectLease> lease(new ObjectLease(store, name, expiry_period, *version));
  const absl::Status status = lease->check_lease();
  if (absl::IsAborted(status)) return nullptr;
  TIDEMARK_RETURN_IF_ERROR(status);
  TIDEMARK_RETURN_IF_ERROR(check_conditional_writes(store, name));
  lease->renewer_ = std::jthread([&lease = *lease](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    const auto is_stopped = [&] { return stop_token.stop_requested(); };
    while (!condition.wait_for(lock, stop_token, lease.expiry_period_ / kRenewalsPerPeriod, is_stopped))
      lease.renew_lease({}).IgnoreError();  // check_lease reports a lasting failure.
  });
  return lease;
}

ObjectLease::~ObjectLease() {
  renewer_ = {};
  // A lease that stays in the store expires.
  if (is_renewed_within(expiry_period_ / 2)) store_.delete_object(name_).IgnoreError();
}

bool ObjectLease::is_renewed_within(Clock::duration max_age) const {
  return renewal_time_.load() > Clock::now() - max_age;
}

absl::Status ObjectLease::renew_lease(Clock::duration max_age) {
  if (is_renewed_within(max_age)) return absl::OkStatus();
  const MutexLock lock(mutex_);
  if (is_renewed_within(max_age)) return absl::OkStatus();
  const Clock::time_point start_time = Clock::now();
  // After an unknown outcome the contents are repeated, so that the store recognizes its own earlier attempt.
  const auto version = store_.put_object(name_, fmt::format("{} {}\n", holder_id_, renewal_count_), version_);
  if (absl::IsAborted(version.status())) renewal_time_ = Clock::time_point::min();
  TIDEMARK_RETURN_IF_ERROR(version.status());
  version_ = *version;
  ++renewal_count_;
  renewal_time_ = start_time;
  return absl::OkStatus();
}

}  // namespace tidemark::cli
