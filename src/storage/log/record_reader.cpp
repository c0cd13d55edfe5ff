#include "storage/log/record_reader.hpp"

#include <spdlog/spdlog.h>

namespace halvard {

std::unique_ptr<log::Reader> read_records(
    log::Client& log, log::ReadOptions options,
    std::function<void(Offset, Record, std::vector<Bytes> parts)> on_record) {
  auto on_entry = [on_record = std::move(on_record), stream = options.stream,
                   share_count = options.slice.shares.size(),
                   broken = std::make_shared<bool>(false)](log::Delivery entry) {
    if (*broken) return;
    std::optional<Record> record = decode<Record>(entry.head);
    if (!record || record->format > kRecordFormat ||
        (!entry.parts.empty() && entry.parts.size() < share_count)) {
      *broken = true;
      spdlog::error("cannot read entry {} of {}: it is malformed, or from a newer release",
                    entry.offset, stream);
      return;
    }
    on_record(entry.offset, std::move(*record), std::move(entry.parts));
  };
  return log.read(std::move(options), std::move(on_entry));
}

}  // namespace halvard
