#include "server/status/traffic_charts.h"

#include <fmt/format.h>

#include <cmath>
#include <optional>

#include "server/status/diagnosis.h"
#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

// The plot area, in the units of the view box.
constexpr double kLeft = 46;
constexpr double kRight = 376;
constexpr double kTop = 8;
constexpr double kBottom = 108;
constexpr double kMinSpanSeconds = 120;

struct Series {
  const char* css_class;
  std::vector<std::optional<double>> values;  // One for each point of the history.
};

struct Chart {
  const char* title;
  std::string figure;  // HTML.
  std::vector<Series> series_list;
  std::vector<std::string> readings;  // What the pointer shows, for each point.
};

// Maps the times of a history to the plot area.
struct TimeAxis {
  std::vector<double> times;
  double end_time = 0;
  double span_seconds = 0;

  [[nodiscard]] double get_position(double time) const {
    return kRight - (kRight - kLeft) * (end_time - time) / span_seconds;
  }
};

// The lowest of 1, 2, 5, 10, 20 and so on that no value exceeds.
double select_scale(const std::vector<Series>& series_list) {
  double max_value = 1;
  for (const Series& series : series_list) {
    for (const std::optional<double>& value : series.values) max_value = std::max(max_value, value.value_or(0));
  }
  const double magnitude = std::pow(10, std::floor(std::log10(max_value)));
  for (const int factor : {1, 2, 5}) {
    if (factor * magnitude >= max_value) return factor * magnitude;
  }
  return 10 * magnitude;
}

std::string render_path(const Series& series, double scale, const TimeAxis& axis) {
  std::string path;
  for (size_t index = 0; index < series.values.size(); ++index) {
    const std::optional<double>& value = series.values[index];
    if (!value) continue;
    const bool is_continued =
        index > 0 && series.values[index - 1] && axis.times[index] - axis.times[index - 1] <= kTrafficWindow.count();
    // "h0" makes a single point visible.
    path += fmt::format("{}{:.1f} {:.1f}{}", is_continued ? 'L' : 'M', axis.get_position(axis.times[index]),
                        kBottom - (kBottom - kTop) * *value / scale, is_continued ? "" : "h0");
  }
  return fmt::format(R"(<path class="{}" d="{}"/>)", series.css_class, path);
}

std::string render_time_labels(const TimeAxis& axis) {
  constexpr double kLabelHalfWidth = 16;
  const int step_seconds = 60 * (axis.span_seconds <= 300    ? 1
                                 : axis.span_seconds <= 600  ? 2
                                 : axis.span_seconds <= 1500 ? 5
                                                             : 10);
  std::string svg;
  for (auto second = static_cast<int64_t>(axis.end_time) / step_seconds * step_seconds;; second -= step_seconds) {
    const double position = axis.get_position(static_cast<double>(second));
    if (position < kLeft) return svg;
    svg +=
        fmt::format(R"(<path class="grid" d="M{:.1f} {}V{}"/><text x="{:.1f}" y="124" text-anchor="middle">{}</text>)",
                    position, kTop, kBottom, std::min(position, kRight - kLabelHalfWidth),
                    format_clock_time(static_cast<double>(second)).substr(0, 5));
  }
}

std::string render_panel(const Chart& chart, const TimeAxis& axis) {
  const double scale = select_scale(chart.series_list);
  std::string svg = render_time_labels(axis);
  for (const double share : {0.0, 0.5, 1.0}) {
    const double height = kBottom - (kBottom - kTop) * share;
    svg += fmt::format(R"(<path class="grid" d="M{0} {1}H{2}"/><text x="{3}" y="{4}" text-anchor="end">{5}</text>)",
                       kLeft, height, kRight, kLeft - 6, height + 4, format_number(scale * share));
  }
  for (const Series& series : chart.series_list) svg += render_path(series, scale, axis);
  std::vector<std::string> readings;
  for (const double time : axis.times) {
    readings.push_back(
        fmt::format("{:.1f}={} {}", axis.get_position(time), format_clock_time(time), chart.readings[readings.size()]));
  }
  return fmt::format(
      R"(<div><h3>{0}</h3><p class="figure">{1}</p><svg viewBox="0 0 380 128" role="img" aria-label="{0}" )"
      R"(data-readings="{2}">{3}<path class="cursor"/></svg><p class="reading"></p></div>)",
      chart.title, chart.figure, fmt::join(readings, "|"), svg);
}

std::optional<double> make_optional_value(bool is_present, double value) {
  return is_present ? std::optional(value) : std::nullopt;
}

std::string format_latency(const char* kind, const std::optional<double>& millis) {
  return fmt::format("{} {}", kind, millis ? format_number(*millis) : "-");
}

std::optional<double> get_write_p99(const Traffic& traffic) {
  return make_optional_value(traffic.has_write_p99_millis(), traffic.write_p99_millis());
}

std::optional<double> get_read_p99(const Traffic& traffic) {
  return make_optional_value(traffic.has_read_p99_millis(), traffic.read_p99_millis());
}

std::string format_sync(double millis, uint32_t node_id) {
  return millis > 0 ? fmt::format("{} on node {}", format_number(millis), node_id) : "-";
}

}  // namespace

std::string format_number(double value) {
  if (value >= 999'500) return fmt::format("{:.3g}M", value / 1e6);
  return value >= 999.5 ? fmt::format("{:.3g}k", value / 1e3) : fmt::format("{:.3g}", std::round(value * 1000) / 1000);
}

std::string render_traffic_charts(const ClusterStatus& status, const Diagnosis& diagnosis) {
  const Traffic& current = status.traffic();
  const NodeStatus& slowest = *std::ranges::max_element(status.nodes(), {}, &NodeStatus::sync_millis);
  Chart requests{"Requests per second", format_number(current.requests_per_second()), {{"requests"}}};
  Chart failures{"Failed requests (%)", format_number(current.failure_percent()) + "%", {{"failures"}}};
  Chart latencies{
      "p99 latency (ms)",
      fmt::format(R"(<span class="write">{}</span> &nbsp; <span class="read">{}</span>)",
                  format_latency("write", get_write_p99(current)), format_latency("read", get_read_p99(current))),
      {{"read"}, {"write"}}};
  Chart syncs{"Slowest disk's sync (ms)", format_sync(slowest.sync_millis(), slowest.node_id()), {{"sync"}}};
  TimeAxis axis{.end_time = diagnosis.collection_time(), .span_seconds = kMinSpanSeconds};
  for (const Diagnosis::Point& point : diagnosis.history()) {
    const Traffic& traffic = point.traffic();
    axis.times.push_back(point.start_time());
    axis.span_seconds = std::max(axis.span_seconds, axis.end_time - point.start_time());
    requests.series_list[0].values.emplace_back(traffic.requests_per_second());
    requests.readings.push_back(format_number(traffic.requests_per_second()) + "/s");
    failures.series_list[0].values.emplace_back(traffic.failure_percent());
    failures.readings.push_back(format_number(traffic.failure_percent()) + "%");
    latencies.series_list[0].values.push_back(get_read_p99(traffic));
    latencies.series_list[1].values.push_back(get_write_p99(traffic));
    latencies.readings.push_back(format_latency("write", get_write_p99(traffic)) + ", " +
                                 format_latency("read", get_read_p99(traffic)));
    syncs.series_list[0].values.push_back(make_optional_value(point.max_sync_millis() > 0, point.max_sync_millis()));
    syncs.readings.push_back(format_sync(point.max_sync_millis(), point.slowest_node_id()));
  }
  return render_panel(requests, axis) + render_panel(failures, axis) + render_panel(latencies, axis) +
         render_panel(syncs, axis);
}

}  // namespace tidemark::server
