#pragma once

#include <map>

#include "formats/source_record.hpp"
#include "storage/log/client.hpp"

namespace halvard::archive {

/// Reads sources' records for an archiver's stripes. Readers that have come to the same record of a
/// stream go on as one, so a source is followed and decoded once, however many stripes it has.
class SharedRecords {
 public:
  struct Events {
    std::function<void(Offset, const Record&)> on_record;
    /// As in `log::ReadOptions`.
    std::function<void(const log::Gap&)> on_gap;
  };

  /// `log` outlives it, and it outlives its readers.
  explicit SharedRecords(log::Client& log) : log_(log) {}

  /// Reads in the background: each record at once while they list pieces of `stripe`, and otherwise
  /// paced. A callback may destroy any reader.
  std::unique_ptr<log::Reader> read(const std::string& stream, uint32_t stripe, Offset from,
                                    Events events);

 private:
  class Member;
  struct Party;

  void follow(const std::string& stream, const std::shared_ptr<Party>& party);
  void choose_pace(const std::shared_ptr<Party>& party, const Record& record);
  void join(Member& member, Offset next);
  void leave(Member& member);
  std::shared_ptr<Party> find(const std::string& stream, Offset next, const Party* other_than);
  void deliver(const std::shared_ptr<Party>& party, Offset offset, const Record& record);
  static void tell(const Party& party, const std::function<void(const Events&)>& news);

  log::Client& log_;
  /// By stream. None is empty.
  std::map<std::string, std::vector<std::shared_ptr<Party>>> parties_;
};

}  // namespace halvard::archive
