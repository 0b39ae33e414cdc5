#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "format/release.h"

namespace tidemark::format {

struct Feature {
  std::string name;
  std::string first_release;  // The oldest release that reads it.
  bool is_required = true;
  bool operator==(const Feature&) const = default;
};

// Describes the encodings that a data directory may contain, or that a peer may send. See docs/formats/manifest.md.
struct Manifest {
  FormatVersion active_format = 0;
  std::vector<Feature> features;
  bool operator==(const Manifest&) const = default;
};

// Returns the manifest of `format`, which must be supported.
Manifest make_manifest(FormatVersion format);

// Returns `manifest` with `format`, which must be supported, and its features added. Unknown features are preserved.
Manifest upgrade_manifest(Manifest manifest, FormatVersion format);

std::string encode_manifest(const Manifest& manifest);

// Ignores unknown keys. Returns InvalidArgument if `text` is not a manifest.
absl::StatusOr<Manifest> decode_manifest(std::string_view text);

// The newest known format of which `manifest` lists a feature. It exceeds the active one during a finalization.
FormatVersion get_required_format(const Manifest& manifest);

// Returns `manifest` without the features of the formats above its active one.
Manifest remove_inactive_features(Manifest manifest);

// Whether some release can have written `manifest`. The file has no checksum, but a changed digit or letter leaves the
// features of a format incomplete, or names a format without its features.
bool is_manifest_consistent(const Manifest& manifest);

// Returns FailedPrecondition unless this binary can read and write what `manifest` describes. The message names each
// unknown required feature and a release that reads it.
absl::Status check_manifest(const Manifest& manifest);

}  // namespace tidemark::format
