#pragma once

#include <mutex>
#include <thread>

#include "model/instrument/instrument.hpp"
#include "platform/real_env.hpp"
#include "serve/offline/archiver_links.hpp"

namespace halvard::offline {

/// What the running archivers hold of one instrument. Any thread may call it, and calls block.
class RemoteArchives {
 public:
  RemoteArchives(const shell::Network& network, std::vector<Address> archivers,
                 const Instrument& instrument);
  ~RemoteArchives();
  RemoteArchives(const RemoteArchives&) = delete;
  RemoteArchives& operator=(const RemoteArchives&) = delete;

  const shell::Network& network() const { return network_; }
  /// Asks again what they hold. An answer that comes later is used from then on.
  void survey(Wait wait);
  ArchiverLinks::Surveys surveys() const;
  /// Those without a survey.
  std::vector<Address> silent() const;
  /// By archiver, of those that have the stream.
  std::map<Address, log::Ranges> held(const std::string& stream) const;

  /// These are as in `StreamFiles`, over all copies. Deleted entries come only if no copy has more.
  std::vector<log::Entry> read(const std::string& stream, store::OffsetRange offsets,
                               Detail detail);
  std::optional<Offset> last_within(const std::string& stream, Pulse pulse);
  /// One archiver's entry as a digest, or none.
  std::vector<log::Entry> digest_at(const Address& archiver, const std::string& stream,
                                    Offset offset);
  /// As `marked_totals`.
  std::optional<Offset> totals_of(RunId run);
  /// The instrument's first one.
  std::optional<cluster::DescriptionFiles> description();

 private:
  std::vector<ReadReply> ask(ArchiverLinks::Question question);
  std::optional<Offset> latest_offset(ArchiverLinks::Question question);

  shell::Network network_;
  std::vector<Address> archivers_;
  std::string frame_stream_;
  mutable std::mutex mutex_;
  ArchiverLinks::Surveys surveys_;
  std::mutex surveying_;
  shell::RealEnv env_;
  ArchiverLinks links_;
  std::thread loop_;
};

}  // namespace halvard::offline
