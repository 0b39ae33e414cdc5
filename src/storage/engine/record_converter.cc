#include "storage/engine/record_converter.h"

#include "model/record.h"
#include "storage/rows/record_key.h"

namespace tidemark::storage {
namespace {

constexpr const char* kConverterName = "tidemark.convert_records";

class RecordConverter final : public rocksdb::CompactionFilter {
 public:
  explicit RecordConverter(StoreFormat format) : format_(format) {}

  [[nodiscard]] const char* Name() const override { return kConverterName; }

  // RocksDB calls this for values and for merge operands.
  Decision FilterV2(int /*level*/, const rocksdb::Slice& key, ValueType /*type*/, const rocksdb::Slice& value,
                    std::string* new_value, std::string* /*skip_until*/) const override {
    if (value.empty() || get_record_format(value.ToStringView()) >= format_) return Decision::kKeep;
    // The values of table id 0, such as checkpoints, are not records.
    const std::optional<RecordKey> parsed_key = parse_record_key(key.ToStringView());
    if (!parsed_key || parsed_key->store_name.table_id == 0) return Decision::kKeep;
    // A malformed record is kept, so that a read reports it.
    return convert_record(value.ToStringView(), format_, *new_value) ? Decision::kChangeValue : Decision::kKeep;
  }

 private:
  StoreFormat format_;
};

class RecordConverterFactory final : public rocksdb::CompactionFilterFactory {
 public:
  explicit RecordConverterFactory(const format::FormatGate& gate) : gate_(gate) {}

  [[nodiscard]] const char* Name() const override { return kConverterName; }

  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& /*context*/) override {
    return std::make_unique<RecordConverter>(gate_.get_store_format());
  }

 private:
  const format::FormatGate& gate_;
};

}  // namespace

std::shared_ptr<rocksdb::CompactionFilterFactory> make_record_converter(const format::FormatGate& gate) {
  return std::make_shared<RecordConverterFactory>(gate);
}

}  // namespace tidemark::storage
