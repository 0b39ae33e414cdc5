#pragma once

#include <string>

#include "server/status/history.pb.h"

namespace tidemark::server {

// Returns four HTML panels, each with a current figure and an SVG chart: request rate, failures, p99 latency and the
// slowest node's sync latency.
std::string render_traffic_charts(const ClusterStatus& status, const Diagnosis& diagnosis);

// Three significant digits, with a suffix from a thousand: "0.42", "87.5", "12.3k".
std::string format_number(double value);

}  // namespace tidemark::server
