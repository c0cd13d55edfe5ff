#include "storage/log/node.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/planted.hpp"
#include "formats/log_slicing.hpp"
#include "runtime/new_links.hpp"
#include "storage/log/abandoned_streams.hpp"
#include "storage/log/boots.hpp"
#include "storage/log/membership.hpp"
#include "storage/log/repair.hpp"
#include "storage/log/testimony.hpp"

namespace halvard::log {
namespace {

bool is_run(const Run& run) {
  if (run.entries.empty()) return false;
  Offset next = run.entries.front().offset;
  return std::ranges::all_of(run.entries, [&](const Entry& entry) {
    return well_formed(entry) && std::exchange(next, entry.offset + 1) == entry.offset;
  });
}

class Node final : public Role {
 public:
  Node(Env& env, store::Store& store, Roster roster, OtherProtocol other)
      : env_(env),
        store_(store),
        other_(std::move(other)),
        holder_(env, store, [this](const View& view) { on_advance(view); }),
        peers_(env, std::move(roster)),
        repair_(peers_, holder_),
        abandoned_streams_(peers_, holder_, [this](const View& view) { call_owner(view); }),
        new_links_(env, [this](std::unique_ptr<Link> link, const Message& first) {
          admit(std::move(link), first);
        }) {}

  Report report() const override {
    Report report{.name = env_.address()};
    uint64_t missing = 0;
    uint64_t placed = 0;
    uint64_t outlived = 0;
    uint64_t without_quorum = 0;
    for (const auto& [name, stream] : holder_.streams()) {
      if (stream.replica.view.chain.version == 0) continue;
      report.parts.push_back(report_on(stream.replica));
      placed += std::ranges::count(stream.replica.view.chain.nodes(), env_.address());
      without_quorum += repair_.lacks_quorum(stream.replica.view.chain) ? 1 : 0;
      missing += repair_.missing_entries(name);
      outlived += abandoned_streams_.outlived(stream.replica.view.chain) ? 1 : 0;
    }

    const auto add = [&](const char* name, uint64_t value) {
      report.metrics[name] = static_cast<double>(value);
    };
    add("log_disk_used_bytes", store_.used_bytes());
    add("log_disk_free_bytes", store_.free_bytes());
    add("log_unsynced_bytes", store_.unsynced_bytes());
    add("log_received_bytes_total", holder_.bytes_stored());
    add("log_sent_bytes_total", holder_.bytes_served);
    add("log_readers", holder_.followers());
    add("log_streams_placed", placed);
    add("log_streams_without_quorum", without_quorum);
    add("log_missing_entries", repair_.knows_holes() ? missing : std::max<uint64_t>(missing, 1));
    add("log_repaired_entries_total", repair_.repaired_entries());

    if (missing > 0) {
      report.problems.push_back(
          fmt::format("It lacks {} entries, and is copying them from its peers.", missing));
    } else if (!repair_.knows_holes()) {
      report.problems.emplace_back("It has just started, and is finding out what its disk lacks.");
    }
    if (outlived > 0) {
      report.problems.push_back(
          fmt::format("It has restarted, and has yet to rejoin {} streams.", outlived));
    }
    if (!holder_.status().room) {
      report.problems.emplace_back(
          "Its disk has only its reserve left, so it takes no events until the archive catches up "
          "or space is freed.");
    }
    if (holder_.status().failed) {
      report.state = "failed";
      report.problems.emplace_back(
          "A write to its disk failed. It saves nothing until it restarts.");
    }
    if (!repair_.etcd_answers()) {
      report.problems.emplace_back("etcd does not answer, so no stream can change its writer.");
    }
    store_.add_to(report);
    return report;
  }

 private:
  /// A writer that wants to hear when it is replaced.
  struct Watcher {
    uint64_t service = 0;
    uint64_t id = 0;
  };

  Report report_on(const Replica& replica) const {
    const Chain& chain = replica.view.chain;
    const size_t members = chain.quorums.empty() ? 0 : chain.quorums.back().size();
    Report report{.name = chain.stream, .state = replica.member() ? "member" : "spare"};
    if (chain.recovering()) report.state = "recovering";
    report.metrics = {
        {"log_committed_entries", static_cast<double>(replica.view.committed.value)},
        {"log_archived_entries", static_cast<double>(replica.view.archived.value)},
        {"log_epoch", static_cast<double>(chain.claimed.value)},
        {"log_segments", static_cast<double>(chain.segments.size())},
        {"log_members", static_cast<double>(members)},
        {"log_missing_entries", static_cast<double>(repair_.missing_entries(chain.stream))}};
    if (std::string trouble = abandoned_streams_.trouble(chain.stream); !trouble.empty()) {
      report.problems.push_back(std::move(trouble));
    }
    if (std::string weakness = weakness_of(peers_, chain); replica.member() && !weakness.empty()) {
      report.problems.push_back(std::move(weakness));
    }
    return report;
  }

  void admit(std::unique_ptr<Link> link, const Message& first) {
    if (!is_log_message(first.type)) {
      if (other_) other_(std::move(link), first);
      return;
    }
    const uint64_t number = ++links_admitted_;
    link->on_close = [this, number](const std::string& /*reason*/) { services_.erase(number); };
    link->on_message = [this, number](const Message& message) { on_message(number, message); };
    services_.try_emplace(number, holder_, std::move(link));
    on_message(number, first);
  }

  void on_message(uint64_t number, const Message& message) {
    const auto service = services_.find(number);
    if (!service->second.handle(message) && !handle_write(number, message)) {
      spdlog::warn("closing the link from {}: message {:#06x} is malformed or past a limit",
                   service->second.link().peer_name(), message.type);
      services_.erase(service);
    }
  }

  template <class T>
  void reply(uint64_t number, const T& message) {
    const auto service = services_.find(number);
    if (service != services_.end()) service->second.link().send(message);
  }

  bool handle_write(uint64_t number, const Message& message) {
    const auto answer = [this, number](const Stored& stored) { reply(number, stored); };
    bool accepted = true;
    const bool understood = dispatch(
        message,
        [&](Append request) {
          accepted = std::ranges::all_of(request.runs, is_run);
          if (!accepted) return;
          for (Run& run : request.runs) {
            if (run.committed > Offset{}) holder_.commit({run.segment, run.committed, run.woken});
            holder_.append(std::move(run), answer);
          }
        },
        [&](const Commit& commit) { holder_.commit(commit); },
        [&](Copy request) {
          accepted = well_formed(request.entry);
          if (accepted) holder_.copy(std::move(request), answer);
        },
        [&](const Learn& news) { on_learn(number, news); },
        [&](const Describe& request) {
          reply(number, Described{request.id, holder_.replica(request.stream).view});
        },
        [&](const Release& request) {
          holder_.release(request.stream, request.end);
          reply(number, Described{request.id, holder_.replica(request.stream).view});
        },
        [&](const Inquiry& /*request*/) { reply(number, testimony()); },
        [&](const Fence& request) { reply(number, fence(request)); });
    return understood && accepted;
  }

  Holdings fence(const Fence& request) {
    Holdings holdings = holder_.fence(request);
    holdings.forgot_no_chain = repair_.bearings().cover(holdings.view.chain);
    return holdings;
  }

  Testimony testimony() {
    Testimony known{.boots = saved_boots(holder_.store().notes())};
    for (const auto& [name, stream] : holder_.streams()) {
      if (stream.replica.view.chain.version != 0) known.views[name] = stream.replica.view;
    }
    return known;
  }

  void on_learn(uint64_t number, const Learn& news) {
    holder_.learn(news.view);
    if (news.id == 0) return;
    const View& view = holder_.replica(news.view.chain.stream).view;
    if (view.chain.owner == news.id) {
      watchers_[view.chain.stream] = {number, news.id};
      abandoned_streams_.heard_from_owner(view.chain.stream);
      if (news.succession) holder_.succeed(view.chain.stream, *news.succession);
    } else if (!planted(Bug::kMissingFence)) {
      reply(number, Described{news.id, view});
    }
  }

  void call_owner(const View& view) {
    const auto watcher = watchers_.find(view.chain.stream);
    if (watcher == watchers_.end()) return;
    reply(watcher->second.service, Described{watcher->second.id, view});
  }

  void on_advance(const View& view) {
    const auto watcher = watchers_.find(view.chain.stream);
    if (watcher != watchers_.end() && watcher->second.id != view.chain.owner) {
      if (!planted(Bug::kMissingFence)) {
        reply(watcher->second.service, Described{watcher->second.id, view});
      }
      watchers_.erase(watcher);
    }
    holder_.advance(view.chain.stream);
  }

  Env& env_;
  store::Store& store_;
  OtherProtocol other_;
  Holder holder_;
  Peers peers_;
  Repair repair_;
  AbandonedStreams abandoned_streams_;
  NewLinks new_links_;
  uint64_t links_admitted_ = 0;
  std::map<uint64_t, ReaderService> services_;
  std::map<std::string, Watcher> watchers_;
};

}  // namespace

std::unique_ptr<Role> make_node(Env& env, store::Store& store, Roster roster, OtherProtocol other) {
  return std::make_unique<Node>(env, store, std::move(roster), std::move(other));
}

}  // namespace halvard::log
