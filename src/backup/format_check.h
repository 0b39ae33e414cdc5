#pragma once

#include <absl/status/status.h>
#include <fmt/format.h>

#include <string_view>

#include "format/release.h"

namespace tidemark::backup {

// Fails if this release could misread the backup or archive that `subject` names. `cluster_format` is zero in the files
// of releases up to 0.6.
inline absl::Status check_file_format(std::string_view subject, uint32_t format_version, uint32_t max_format_version,
                                      format::FormatVersion cluster_format) {
  if (format_version == 0 || format_version > max_format_version) {
    return absl::FailedPreconditionError(
        fmt::format("the {} has format version {}, but this release reads only 1 to {}", subject, format_version,
                    max_format_version));
  }
  if (cluster_format <= format::kNewestFormat) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("the {} is of a cluster in format {}, which release {} cannot read",
                                                   subject, cluster_format, format::kReleaseName));
}

}  // namespace tidemark::backup
