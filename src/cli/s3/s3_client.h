#pragma once

#include <chrono>
#include <memory>

#include "cli/s3/object_store.h"

namespace tidemark::cli {

inline constexpr std::string_view kS3Scheme = "s3://";

// Opens s3://BUCKET/PREFIX, without a trailing slash, with the AWS_* environment variables (docs/s3.md). Sends nothing
// yet. A request that is throttled or fails transiently is repeated for `retry_period`, and then returns Unavailable.
absl::StatusOr<std::unique_ptr<ObjectStore>> create_s3_client(const std::string& url,
                                                              std::chrono::seconds retry_period);

}  // namespace tidemark::cli
