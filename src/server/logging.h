#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

namespace tidemark::server {

// Makes spdlog write one logfmt line per event to stderr:
//   time=2027-01-08T05:13:33.123Z level=warning node=2 message="peer link is down" node_id=3 loop_index=0
void configure_logging(NodeId node_id);

// Drops the rest of `text` if the reader of stderr is stalled.
void write_standard_error(std::string_view text);

// Converts a log text of the form "message: key=value ..." or "message" to logfmt. The result has no control character.
std::string format_log_fields(std::string_view text);

}  // namespace tidemark::server
