#include "pipeline/windows/table_prefetch.hpp"

#include "formats/source_record.hpp"

namespace halvard {
namespace {

/// A table that has not ended within this many entries was left unfinished by a failed ingest.
constexpr uint64_t kMaxTableEntries = 16'384;

}  // namespace

void TablePrefetch::fetch(log::Client& log, const std::string& timing_stream, Offset first) {
  if (first <= newest_) return;
  newest_ = first;
  wanted_.push_back(first);
  if (!reader_) read_next(log, timing_stream);
}

void TablePrefetch::read_next(log::Client& log, const std::string& timing_stream) {
  const auto go_on = [this, &log, timing_stream] {
    const std::unique_ptr<log::Reader> finished = std::move(reader_);
    wanted_.pop_front();
    if (!wanted_.empty()) read_next(log, timing_stream);
  };
  reader_ = log.read({.stream = timing_stream,
                      .from = wanted_.front(),
                      .slice = {.whole = true},
                      .on_gone = [go_on](const std::string& /*cause*/) { go_on(); }},
                     [this, go_on](const log::Delivery& entry) {
                       if (!take(entry)) go_on();
                     });
}

bool TablePrefetch::take(const log::Delivery& entry) {
  const std::optional<TableSection> section = decode<Record>(entry.head).value_or(Record()).section;
  const uint64_t read = entry.offset - wanted_.front();
  if (!section) return read < kMaxTableEntries;
  if (section->begin == 0 && read > 0) return false;
  const Bytes bytes = Bytes::join(entry.parts);
  const bool whole = tables_.add(*section, bytes);
  if (on_section_) on_section_(*section, bytes, whole);
  return !whole;
}

}  // namespace halvard
