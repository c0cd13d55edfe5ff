#pragma once

#include <list>

#include "storage/log/client.hpp"

namespace halvard {

struct Record;

/// A process's lazy readers of the timing stream. Those that reach the same record go on with one
/// subscription, so the stream costs the same for any number of sources.
class TimingRecords {
 public:
  /// A reader that pauses leaves the others, and joins them again only after so many records.
  static constexpr uint64_t kRecordsToRejoin = 600;

  using OnRecord = std::function<void(Offset, const Record&)>;

  /// As `read_records`. `options.on_gone` is set, and `log` and this outlive the reader.
  std::unique_ptr<log::Reader> read(log::Client& log, log::ReadOptions options, OnRecord on_record);

 private:
  class Member;
  struct Party;

  std::list<std::weak_ptr<Party>> parties_;
};

}  // namespace halvard
