#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/role.hpp"
#include "storage/log/client.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {

/// Says when a log node that has started is repaired. Its disk may have lost pieces for which an
/// earlier process gave receipts, and a source may still get those listed. Archiving makes up for
/// them: it is repaired once every batch that can have such a receipt is in two archives, or will
/// never be listed.
///
/// Those batches are of the life that the source's stream had when this process started, or of
/// earlier ones. Only a survey of the log shows which that is: an archiver may lag, and a source
/// may have been replaced without knowing it. Two archivers must speak for a stripe, since one
/// may have lost its disk too, and the other may not have heard.
class RestartCheck {
 public:
  /// `roster` outlives it.
  RestartCheck(Env& env, const log::Roster& roster);

  /// That life has no receipt from an earlier process of this log node for any batch after `last`.
  void hear_source(const std::string& stream, Mark last);
  /// `settled` and `progress` are from one answer.
  void hear_archiver(const Address& archiver, const std::string& stripe, Mark settled,
                     const Progress& progress);
  /// Those that it waits to hear of.
  std::vector<std::string> stripes() const;
  /// For when the roster has changed.
  void forget_removed_streams();
  void add_to(Report& report) const;

 private:
  struct Unconfirmed {
    std::shared_ptr<void> survey;
    /// Is past every record that was committed when this process started.
    Offset records = Offset::max();
    /// The last batch that can have a receipt: by the stream, and by the newest life that has said.
    std::optional<Mark> last;
    Mark told;
    /// Those that are left, each with the archivers that have confirmed it.
    std::map<std::string, std::set<Address>> stripes;
  };

  const log::Roster& roster_;
  std::unique_ptr<log::Client> log_;
  std::map<std::string, Unconfirmed, std::less<>> streams_;
};

}  // namespace halvard::pieces
