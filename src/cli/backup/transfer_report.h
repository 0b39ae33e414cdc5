#pragma once

#include <string_view>

#include "backup/backup.pb.h"

namespace tidemark::cli {

// Adds the identity and the counts of `manifest` to `report` and prints it, as JSON or as a line that starts with
// `verb`. Warnings go to stderr.
void print_transfer_report(std::string_view verb, const backup::Manifest& manifest, backup::Report report,
                           bool prints_json);

}  // namespace tidemark::cli
