#include "cql/session/driver_profile.h"

#include <cstring>

#include "cql/session/session.h"

namespace tidemark::cql {
namespace {

using enum Admission;

struct KnownDriver {
  std::string_view name_part;
  const char* min_version;
  DriverProfile profile;
};

// The first match applies.
constexpr KnownDriver kKnownDrivers[] = {
    {"gocql", "", {.is_result_metadata_fixed = true, .accepts_empty_pages = true, .drain_admission = kAccept}},
    {"Python", "3.26", {.accepts_empty_pages = true, .is_login_error_final = true, .drain_admission = kRedirect}},
    {"Python", "", {.is_login_error_final = true, .drain_admission = kRedirect}},
    {"Java ", "", {.drain_admission = kRedirect}},
    {"ScyllaDB Rust Driver", "", {.accepts_empty_pages = true, .drain_admission = kRedirect}},
    {"Rust", "", {.drain_admission = kRedirect}},
    {"Node.js", "", {.keeps_prepared_id = true, .drain_admission = kRefuse}},
};

}  // namespace

DriverProfile find_driver_profile(std::string_view name, const std::string& version) {
  if (name.empty()) return {.is_result_metadata_fixed = true, .drain_admission = kAccept};
  for (const KnownDriver& driver : kKnownDrivers) {
    if (name.find(driver.name_part) != std::string_view::npos && ::strverscmp(version.c_str(), driver.min_version) >= 0)
      return driver.profile;
  }
  return {.drain_admission = kRefuse};
}

}  // namespace tidemark::cql
