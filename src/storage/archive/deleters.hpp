#pragma once

#include "storage/archive/archiver.hpp"
#include "storage/archive/repair.hpp"

namespace halvard::archive {

/// An archiver's `Deleter` for each instrument. It passes their lists on to the archivers that know
/// other deletions, and to the catalogue.
class Deleters {
 public:
  /// The references are used only from later calls.
  Deleters(const Options& options, Context& context, const Keepers& keepers)
      : options_(options), context_(context), keepers_(keepers) {}

  Deleter& of(const Instrument& instrument);
  DeleteReply add(const std::string& instrument, const std::vector<Deletion>& deletions);
  bool busy() const;
  /// By instrument, as in `Holding`.
  std::map<std::string, std::optional<uint64_t>> digests_to_share() const;
  /// That archiver is sent this one's list with the next tick.
  void note_other_list(const Address& archiver, const std::string& instrument) {
    owed_deletions_.emplace(archiver, instrument);
  }
  /// For as long as the archiver has a part in the instrument's catalogue.
  void start_telling(const Instrument& instrument);
  void stop_telling(const std::string& instrument) { listeners_.erase(instrument); }
  /// Call it once a second.
  void tick();
  void add_to(Report& report) const;

 private:
  struct Listener {
    DeletionsListener tell;
    /// The list's digest when it was last told, whether that was checked, and of how many orders.
    std::optional<std::tuple<uint64_t, bool, size_t>> told;
  };

  std::optional<uint64_t> digest_to_share(const std::string& instrument) const;
  void tell(const std::string& instrument, Listener& listener) const;

  const Options& options_;
  Context& context_;
  const Keepers& keepers_;
  /// Both by instrument.
  std::map<std::string, Deleter> deleters_;
  std::map<std::string, Listener> listeners_;
  std::set<std::pair<Address, std::string>> owed_deletions_;
};

}  // namespace halvard::archive
