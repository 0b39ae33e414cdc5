#pragma once

#include <string>

#include "server/status/status.pb.h"

namespace tidemark::server {

// Returns three HTML panels, each with a current figure and an SVG chart: request rate, failures and p99 latency.
std::string render_traffic_charts(const Traffic& current, const TrafficHistory& history);

// Three significant digits, with a suffix from a thousand: "0.42", "87.5", "12.3k".
std::string format_number(double value);

}  // namespace tidemark::server
