#include "storage/log/archive_port.hpp"

#include <algorithm>
#include <list>

#include "storage/log/fetching.hpp"
#include "storage/log/reader.hpp"
#include "storage/log/reader_service.hpp"
#include "storage/log/releaser.hpp"

namespace halvard::log {
namespace {

class StorePort final : public ArchivePort, ServedStreams {
 public:
  StorePort(Env& env, store::Store& archive, Roster roster)
      : archive_(archive), boot_(env.random() | 1), peers_(env, std::move(roster)) {}

  std::unique_ptr<Reader> follow(const std::string& stream, Offset from,
                                 std::function<void(Entry)> on_entry, SharedDisk disk) override {
    return make_verbatim_reader(peers_,
                                {.stream = stream, .from = from, .background = true, .paced = true},
                                std::move(on_entry), std::move(disk));
  }

  void release(const std::string& stream, Offset end) override {
    releasers_.try_emplace(stream, peers_, stream).first->second.release(end);
  }

  std::optional<store::OffsetRange> in_log(const std::string& stream) const override {
    const auto releaser = releasers_.find(stream);
    if (releaser == releasers_.end() || !releaser->second.answered()) return std::nullopt;
    const View& view = releaser->second.view();
    return store::OffsetRange{view.kept_from(), view.committed};
  }

  bool log_is_full() override {
    return std::ranges::any_of(peers_.all(), [](const Peer& peer) {
      return !peer.archiver() && peer.connected() && peer.alive() && !peer.status().room;
    });
  }

  Pending fetch_from_log(const std::string& stream, store::OffsetRange range,
                         OnFetched done) override {
    const Chain& chain = releasers_.at(stream).view().chain;
    const Segment* const segment = chain.segment_at(range.begin);
    if (segment == nullptr) return env().after({}, std::bind_front(done, std::nullopt));
    range.end = std::min(range.end, chain.end_of(*segment));
    return fetch(segment->nodes, {stream, segment->epoch}, range, std::move(done));
  }

  Pending fetch_from(const Address& archiver, const std::string& stream, store::OffsetRange range,
                     OnFetched done) override {
    return fetch({archiver}, archive_segment(stream), range, std::move(done));
  }

  void send(const Address& archiver, const Packet& packet) override {
    Peer* const peer = peers_.find(archiver);
    if (peer == nullptr) return;
    peers_.pin({peer});
    peer->send_packet(packet);
  }

  void accept(std::unique_ptr<Link> link) override {
    const auto service =
        services_.emplace(services_.end(), static_cast<ServedStreams&>(*this), std::move(link));
    service->link().on_message = [this, service](const Message& message) {
      const bool taken = is_log_message(message.type)
                             ? service->handle(message)
                             : on_other && on_other(service->link(), message);
      if (!taken) services_.erase(service);
    };
    service->link().on_close = [this, service](const std::string& /*reason*/) {
      services_.erase(service);
    };
  }

 private:
  Pending fetch(const std::vector<Address>& sources, store::SegmentId segment,
                store::OffsetRange range, OnFetched done) {
    std::erase_if(fetches_, [](const Fetching& fetching) { return fetching.over(); });
    auto [handle, guarded] = Pending::guard(std::move(done));
    fetches_.emplace_back(peers_, sources, std::move(segment), range, std::move(guarded));
    return std::move(handle);
  }

  Env& env() override { return peers_.env(); }
  store::Store& store() override { return archive_; }
  Pong status() const override { return {.boot = boot_}; }
  bool is_archive() const override { return true; }
  bool filling(const std::string& stream) const override {
    return is_filling && is_filling(stream);
  }

  const Replica& replica(const std::string& stream) override {
    const store::SegmentId segment = archive_segment(stream);
    const Ranges held = archive_.held(segment);
    Replica& replica = replicas_[stream];
    replica.view.chain = {.stream = stream, .segments = {{.epoch = segment.epoch}}};
    replica.view.committed = replica.released = held.empty() ? Offset{} : held.back().end;
    const std::optional<store::OffsetRange> kept = in_log(stream);
    replica.is_left_behind = kept && kept->begin > replica.view.committed;
    return replica;
  }

  store::Store& archive_;
  uint64_t boot_;
  Peers peers_;
  std::map<std::string, Replica> replicas_;
  std::map<std::string, Releaser> releasers_;
  std::list<Fetching> fetches_;
  std::list<ReaderService> services_;
};

}  // namespace

std::unique_ptr<ArchivePort> make_archive_port(Env& env, store::Store& archive, Roster roster) {
  return std::make_unique<StorePort>(env, archive, std::move(roster));
}

}  // namespace halvard::log
