#include "pipeline/deletion/landmark_search.hpp"

#include "base/levels.hpp"
#include "formats/source_record.hpp"

namespace halvard::deletion {

std::shared_ptr<void> search_landmark(log::Client& log, const Instrument& instrument, Pulse end,
                                      std::function<void(Anchor)> done) {
  auto guarded = Pending::guard(std::move(done));
  const auto once = std::move(guarded.second);
  std::unique_ptr<log::Reader> reader =
      log.read({.stream = instrument.stream_of(kTimingSource),
                .from = end - 1,
                .on_gone = [once](const std::string& /*sentence*/) { once(Anchor()); }},
               [once, end](const log::Delivery& entry) {
                 const std::optional<Record> record = decode<Record>(entry.head);
                 if (!record || record->windows.empty() || record->windows.back().end < end) return;
                 Anchor anchor{log::Landmark::of(entry.offset, entry.head)};
                 if (record->ordered && known_level() >= kLevel4)
                   anchor.writer_from = record->ordered->writer_from;
                 once(anchor);
               });
  return std::make_shared<std::pair<Pending, std::unique_ptr<log::Reader>>>(
      std::move(guarded.first), std::move(reader));
}

}  // namespace halvard::deletion
