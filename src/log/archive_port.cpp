#include "log/archive_port.hpp"

#include <algorithm>
#include <list>

#include "log/chain_editor.hpp"
#include "log/reader.hpp"
#include "log/session.hpp"

namespace halvard::log {
namespace {

class StorePort final : public ArchivePort, Library {
 public:
  StorePort(Env& env, store::Store& archive, Roster roster)
      : archive_(archive), boot_(env.random() | 1), peers_(env, std::move(roster)) {
    peers_.link_to_all();
  }

  std::unique_ptr<Reader> follow(const std::string& stream, Offset from,
                                 std::function<void(Entry)> on_entry) override {
    return make_verbatim_reader(peers_, {.stream = stream, .from = from, .lazy = true},
                                std::move(on_entry));
  }

  void release(const std::string& stream, Offset end) override {
    ChainEditor& editor = editors_.try_emplace(stream, peers_.env(), stream).first->second;
    editor.edit(
        [end](Chain& chain) {
          if (chain.segments.empty() || end <= chain.archived) return false;
          chain.set_archived(end);
          return true;
        },
        [this, &editor](bool changed) {
          if (changed) peers_.broadcast(Learn{editor.view()});
        });
  }

  bool log_is_full() override {
    return std::ranges::any_of(peers_.all(), [](const Peer& peer) {
      return !peer.archiver() && peer.connected() && peer.alive() && !peer.status().room;
    });
  }

  void accept(std::unique_ptr<Link> link) override {
    const auto session =
        sessions_.emplace(sessions_.end(), static_cast<Library&>(*this), std::move(link));
    session->link().on_message = [this, session](const Message& message) {
      if (!session->handle(message)) sessions_.erase(session);
    };
    session->link().on_close = [this, session](const std::string& /*reason*/) {
      sessions_.erase(session);
    };
  }

 private:
  Env& env() override { return peers_.env(); }
  store::Store& store() override { return archive_; }
  Pong status() const override { return {.boot = boot_}; }
  bool is_archive() const override { return true; }

  const Replica& replica(const std::string& stream) override {
    const store::SegmentId segment = archive_segment(stream);
    const Ranges held = archive_.held(segment);
    Replica& replica = replicas_[stream];
    replica.view.chain = {.stream = stream, .segments = {{.epoch = segment.epoch}}};
    replica.view.committed = replica.released = held.empty() ? Offset{} : held.back().end;
    return replica;
  }

  store::Store& archive_;
  uint64_t boot_;
  Peers peers_;
  std::map<std::string, Replica> replicas_;
  std::map<std::string, ChainEditor> editors_;
  std::list<Session> sessions_;
};

}  // namespace

std::unique_ptr<ArchivePort> make_archive_port(Env& env, store::Store& archive, Roster roster) {
  return std::make_unique<StorePort>(env, archive, std::move(roster));
}

}  // namespace halvard::log
