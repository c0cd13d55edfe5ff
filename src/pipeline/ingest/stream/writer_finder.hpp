#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "pipeline/ingest/stream/stream.hpp"
#include "runtime/patience.hpp"

namespace halvard::ingest {

/// Gets each order to the ingest that writes its stream. If none owns up to that in time, this one
/// takes the stream over. It asks first because a takeover disturbs the source and needs etcd.
class WriterFinder {
 public:
  /// One order on its way. It keeps trying until it is answered or destroyed.
  class Errand {
   public:
    /// `done` may destroy the errand.
    Errand(WriterFinder& writer_finder, WriterTask order, std::function<void(CommandReply)> done);
    ~Errand();
    Errand(const Errand&) = delete;
    Errand& operator=(const Errand&) = delete;

   private:
    friend class WriterFinder;

    void attempt();
    void submit();
    void again();
    void accepted();
    void answered(const Address& peer, std::optional<CommandReply> reply);
    void finish(CommandReply reply);
    Duration patience() const;

    WriterFinder& writer_finder_;
    WriterTask order_;
    std::function<void(CommandReply)> done_;
    /// Not 0 while other ingests are being asked.
    uint64_t ticket_ = 0;
    std::set<Address> asked_;
    Instant asked_at_;
    unsigned attempts_ = 0;
    Pending pending_;
  };

  /// `streams` is by source, and outlives the writer finder. The writer finder outlives its
  /// errands.
  WriterFinder(Env& env, std::vector<Address> peers, std::vector<std::unique_ptr<Stream>>& streams)
      : env_(env), peers_(std::move(peers)), streams_(streams) {}

 private:
  Link& link_to(const Address& peer);
  Errand* find(uint64_t ticket) const;

  Env& env_;
  std::vector<Address> peers_;
  std::vector<std::unique_ptr<Stream>>& streams_;
  std::map<Address, std::unique_ptr<Link>> links_;
  std::map<uint64_t, Errand*> asking_;
  uint64_t last_ticket_ = 0;
  Patience patience_{60ms, 500ms};
};

}  // namespace halvard::ingest
