#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark::cql {

enum class Admission : uint8_t;

// The behavior of a driver to which the node adapts (docs/drivers.md).
struct DriverProfile {
  // It ignores the metadata in a reply.
  bool is_result_metadata_fixed = false;
  // Its iterators continue after a page that has a paging state but no rows.
  bool accepts_empty_pages = false;
  // After kUnprepared, it combines the metadata of the next Prepared result with its old id. It must not receive the
  // metadata of another id, because the old one becomes valid again if the table regains its types.
  bool keeps_prepared_id = false;
  // It takes any error response to a login for bad credentials, and never reconnects to that node.
  bool is_login_error_final = false;
  // The answer of a draining node that it hides from the application, at its default settings (journal/drain.md).
  Admission drain_admission{};
};

// The arguments are the options DRIVER_NAME and DRIVER_VERSION of STARTUP, or empty.
DriverProfile find_driver_profile(std::string_view name, const std::string& version);

}  // namespace tidemark::cql
