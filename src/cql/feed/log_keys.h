// The timeuuids of the log table.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

namespace tidemark::cql {

// Returns the clustering key of a row. `rank` numbers the changes of one table, shard and microsecond from zero, in the
// order of their versions.
std::string make_log_key(ClockMicros version_micros, uint32_t rank, int32_t sequence_number);

void set_sequence_number(std::string& log_key, int32_t sequence_number);

// Return the lowest version whose rows may reach the clustering key `bound`, and the lowest whose rows all do.
ClockMicros find_first_reaching_micros(std::string_view bound);
ClockMicros find_first_excluded_micros(std::string_view bound);

// Returns the timeuuid that identifies a list element with that stored key. The results have the order of the list,
// except among the elements of concurrent writes with the same clock reading and logical counter.
std::string make_list_element_id(std::string_view element_key);

}  // namespace tidemark::cql
