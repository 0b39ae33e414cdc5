#include "net/peer/stream_merger.h"

namespace tidemark::net {

void StreamMerger::add_piece(uint64_t offset, std::string_view bytes,
                             absl::FunctionRef<void(std::string_view)> deliver_bytes) {
  if (offset > delivered_offset_) {
    if (buffered_bytes_ >= kMaxBufferedBytes) return;
    std::string& piece = early_pieces_[offset];
    if (bytes.size() <= piece.size()) return;
    buffered_bytes_ += bytes.size() - piece.size();
    piece = bytes;
    return;
  }
  const auto deliver_suffix = [&](uint64_t piece_offset, std::string_view piece) {
    if (piece.size() <= delivered_offset_ - piece_offset) return;
    piece.remove_prefix(delivered_offset_ - piece_offset);
    delivered_offset_ += piece.size();
    deliver_bytes(piece);
  };
  deliver_suffix(offset, bytes);
  while (!early_pieces_.empty() && early_pieces_.begin()->first <= delivered_offset_) {
    const auto piece = early_pieces_.extract(early_pieces_.begin());
    buffered_bytes_ -= piece.mapped().size();
    deliver_suffix(piece.key(), piece.mapped());
  }
}

}  // namespace tidemark::net
