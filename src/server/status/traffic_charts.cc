#include "server/status/traffic_charts.h"

#include <fmt/format.h>

#include <cmath>
#include <optional>

#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

// The plot area, in the units of the view box.
constexpr double kLeft = 46;
constexpr double kRight = 376;
constexpr double kTop = 8;
constexpr double kBottom = 108;
constexpr int kWindowsPerMinute = std::chrono::minutes(1) / kTrafficWindow;

struct Series {
  const char* css_class;
  std::vector<std::optional<double>> values;  // The latest first.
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

std::string render_path(const Series& series, double scale, int minute_count) {
  std::string path;
  for (size_t index = 0; index < series.values.size(); ++index) {
    const std::optional<double>& value = series.values[index];
    if (!value) continue;
    const bool is_continued = index > 0 && series.values[index - 1];
    // "h0" makes a single point visible.
    path += fmt::format("{}{:.1f} {:.1f}{}", is_continued ? 'L' : 'M',
                        kRight - (kRight - kLeft) * static_cast<double>(index) / (minute_count * kWindowsPerMinute),
                        kBottom - (kBottom - kTop) * *value / scale, is_continued ? "" : "h0");
  }
  return fmt::format(R"(<path class="{}" d="{}"/>)", series.css_class, path);
}

std::string render_panel(const char* title, const std::string& figure, const std::vector<Series>& series_list) {
  const double scale = select_scale(series_list);
  const int minute_count =
      std::max(2, (static_cast<int>(series_list.front().values.size()) + kWindowsPerMinute - 1) / kWindowsPerMinute);
  std::string svg;
  for (const double share : {0.0, 0.5, 1.0}) {
    const double height = kBottom - (kBottom - kTop) * share;
    svg += fmt::format(R"(<path class="grid" d="M{0} {1}H{2}"/><text x="{3}" y="{4}" text-anchor="end">{5}</text>)",
                       kLeft, height, kRight, kLeft - 6, height + 4, format_number(scale * share));
  }
  svg += fmt::format(R"(<text x="{0}" y="124">{1} min ago</text><text x="{2}" y="124" text-anchor="end">now</text>)",
                     kLeft, minute_count, kRight);
  for (const Series& series : series_list) svg += render_path(series, scale, minute_count);
  return fmt::format(
      R"(<div><h3>{0}</h3><p class="figure">{1}</p><svg viewBox="0 0 380 128" role="img" aria-label="{0}">{2}</svg></div>)",
      title, figure, svg);
}

std::optional<double> make_optional_value(bool is_present, double value) {
  return is_present ? std::optional(value) : std::nullopt;
}

std::string render_latency(const char* kind, bool is_present, double millis) {
  return fmt::format(R"(<span class="{0}">{0} {1}</span>)", kind, is_present ? format_number(millis) : "-");
}

}  // namespace

std::string format_number(double value) {
  if (value >= 999'500) return fmt::format("{:.3g}M", value / 1e6);
  return value >= 999.5 ? fmt::format("{:.3g}k", value / 1e3) : fmt::format("{:.3g}", std::round(value * 1000) / 1000);
}

std::string render_traffic_charts(const Traffic& current, const TrafficHistory& history) {
  Series requests{"requests"};
  Series failures{"failures"};
  Series reads{"read"};
  Series writes{"write"};
  for (const TrafficCounts& window : history.windows()) {
    const Traffic traffic = summarize_traffic(window);
    requests.values.emplace_back(traffic.requests_per_second());
    failures.values.emplace_back(traffic.failure_percent());
    reads.values.push_back(make_optional_value(traffic.has_read_p99_millis(), traffic.read_p99_millis()));
    writes.values.push_back(make_optional_value(traffic.has_write_p99_millis(), traffic.write_p99_millis()));
  }
  return render_panel("Requests per second", format_number(current.requests_per_second()), {requests}) +
         render_panel("Failed requests (%)", format_number(current.failure_percent()) + "%", {failures}) +
         render_panel("p99 latency (ms)",
                      render_latency("write", current.has_write_p99_millis(), current.write_p99_millis()) + " &nbsp; " +
                          render_latency("read", current.has_read_p99_millis(), current.read_p99_millis()),
                      {reads, writes});
}

}  // namespace tidemark::server
