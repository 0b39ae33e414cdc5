#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "model/read_request.h"

namespace tidemark::storage {

// An oracle that shares no logic with the store: it keeps every change and evaluates them at each read.
class ReferenceTable {
 public:
  using ClusteringKey = std::optional<std::string>;  // Absent: the static row.
  static constexpr uint32_t kMarker = UINT32_MAX;

  struct Write {
    ClusteringKey row;
    uint32_t attribute = 0;
    std::optional<std::string> element;
    std::string value;
    ClockMicros time = 0;
    ClockMicros expiry = 0;
  };

  // Deletes the matching writes up to `time`. An absent member matches everything.
  struct Deletion {
    ClockMicros time = 0;
    std::optional<ClusteringRange> range;
    std::optional<ClusteringKey> row;
    std::optional<uint32_t> attribute;
    std::optional<std::string> element;
  };

  void add_write(const std::string& partition_key, Write write) {
    get_partition(partition_key).writes.push_back(std::move(write));
  }

  void add_deletion(const std::string& partition_key, Deletion deletion) {
    get_partition(partition_key).deletions.push_back(std::move(deletion));
  }

  [[nodiscard]] std::vector<std::string> read_rows(const ReadRequest& request) const {
    std::vector<std::string> rows;
    for (const auto& [position, partition] : partitions_) {
      const auto& [token, partition_key] = position;
      const bool is_selected = request.partition_key ? partition_key == *request.partition_key
                                                     : request.first_token <= token && token <= request.last_token;
      if (is_selected) read_partition(partition_key, partition, request, rows);
    }
    return rows;
  }

 private:
  struct Partition {
    std::vector<Write> writes;
    std::vector<Deletion> deletions;
  };

  Partition& get_partition(const std::string& partition_key) {
    return partitions_[{compute_token(partition_key), partition_key}];
  }

  static bool contains_row(const ClusteringRange& range, const ClusteringKey& row) {
    return row && range.start <= *row && (range.end.empty() || *row < range.end);
  }

  static bool is_deleted(const Partition& partition, const Write& write) {
    return std::any_of(partition.deletions.begin(), partition.deletions.end(), [&](const Deletion& deletion) {
      return deletion.time >= write.time && (!deletion.range || contains_row(*deletion.range, write.row)) &&
             (!deletion.row || *deletion.row == write.row) &&
             (!deletion.attribute || deletion.attribute == write.attribute) &&
             (!deletion.element || deletion.element == write.element);
    });
  }

  static std::map<ClusteringKey, std::string> format_live_rows(const Partition& partition, ClockMicros now) {
    std::map<std::tuple<ClusteringKey, uint32_t, std::optional<std::string>>, Write> winners;
    for (const Write& write : partition.writes) {
      Write& winner = winners[{write.row, write.attribute, write.element}];
      if (std::tie(write.time, write.expiry, write.value) > std::tie(winner.time, winner.expiry, winner.value))
        winner = write;
    }
    std::map<ClusteringKey, std::string> rows;
    for (const auto& [key, write] : winners) {
      if ((write.expiry != 0 && write.expiry <= now) || is_deleted(partition, write)) continue;
      std::string& text = rows[write.row];
      if (write.attribute == kMarker) continue;
      text += fmt::format(" {}{}={}", write.attribute, write.element ? "[" + *write.element + "]" : "", write.value);
    }
    return rows;
  }

  static void read_partition(const std::string& partition_key, const Partition& partition, const ReadRequest& request,
                             std::vector<std::string>& output) {
    std::map<ClusteringKey, std::string> live_rows = format_live_rows(partition, request.now_micros);
    const bool has_static_row = request.reads_static_cells && live_rows.contains(std::nullopt);
    const std::string static_text = has_static_row ? live_rows[std::nullopt] : "";
    std::vector<std::string> rows;
    for (const auto& live_row : live_rows) {
      const auto selects_row = [&](const ClusteringRange& range) { return contains_row(range, live_row.first); };
      if (live_row.first &&
          (request.ranges.empty() || std::any_of(request.ranges.begin(), request.ranges.end(), selects_row))) {
        rows.push_back(fmt::format("{}/{}{}{}", partition_key, *live_row.first, static_text, live_row.second));
      }
    }
    if (request.is_reversed) std::reverse(rows.begin(), rows.end());
    rows.resize(std::min<size_t>(rows.size(), request.partition_row_limit));
    if (rows.empty() && has_static_row && request.returns_static_only_rows)
      rows.push_back(partition_key + "/static" + static_text);
    output.insert(output.end(), rows.begin(), rows.end());
  }

  std::map<std::pair<Token, std::string>, Partition> partitions_;
};

}  // namespace tidemark::storage
