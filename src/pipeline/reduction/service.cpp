#include "pipeline/reduction/service.hpp"

#include <list>

#include "pipeline/reduction/coordinator.hpp"
#include "pipeline/reduction/workshop.hpp"

namespace halvard::reduction {
namespace {

constexpr Duration kProgressEvery = 250ms;
/// Work goes on for this long without a caller, so that a root which takes over finds it.
constexpr Duration kUnwantedFor = 5s;
/// Further links are closed, and their callers try again.
constexpr size_t kMostAtOnce = 32;

class Service final : public archive::OfflineService {
 public:
  Service(Env& env, log::Roster roster, Threads threads,
          std::shared_ptr<archive::Directory> archive, archive::FindInstrument find)
      : env_(env),
        roster_(std::move(roster)),
        threads_(std::move(threads)),
        archive_(std::move(archive)),
        find_(std::move(find)) {}

  bool serves(MessageType first) const override {
    return first == Request::kType || first == Hire::kType;
  }

  void adopt(std::unique_ptr<Link> link, const Message& first) override {
    if (!link->peer_is_member()) return;
    if (!host_) {
      host_ = std::make_unique<Host>(env_, roster_, threads_, archive_);
      ticking_ = env_.after(kProgressEvery, [this] { tick(); });
    }
    std::ignore = dispatch(
        first,
        [&](Request request) {
          coordinate(checksum(first.body.span()), std::move(request), std::move(link));
        },
        [&](Hire hire) { open_workshop(std::move(hire), std::move(link)); });
  }

  void add_to(Report& report) const override {
    report.metrics["reductions_coordinated"] = static_cast<double>(std::ranges::count_if(
        tasks_, [](const auto& one) { return one.second.coordinator != nullptr; }));
  }

 private:
  struct Task {
    /// Null once there is an outcome.
    std::unique_ptr<Coordinator> coordinator;
    Packet outcome;
    std::list<std::unique_ptr<Link>> callers;
    Instant wanted_at;
  };

  void coordinate(uint64_t key, Request request, std::unique_ptr<Link> link) {
    const Instrument* const instrument = find_(request.instrument);
    if (instrument == nullptr || (!tasks_.contains(key) && tasks_.size() >= kMostAtOnce)) return;
    const auto [found, is_new] = tasks_.try_emplace(key);
    Task& task = found->second;
    task.wanted_at = env_.now();
    if (is_new) {
      task.coordinator = std::make_unique<Coordinator>(*host_, *instrument, std::move(request),
                                                       [&task](const Outcome& outcome) {
                                                         task.outcome = Packet::of(outcome);
                                                         for (const auto& caller : task.callers)
                                                           caller->send_packet(task.outcome);
                                                         task.coordinator.reset();
                                                       });
    }
    if (!task.coordinator) link->send_packet(task.outcome);
    const auto caller = task.callers.insert(task.callers.end(), std::move(link));
    (*caller)->on_message = [](const Message& /*message*/) {};
    (*caller)->on_close = [this, key, &task, caller](const std::string& /*reason*/) {
      if (task.coordinator || task.callers.size() > 1) {
        task.callers.erase(caller);
      } else {
        tasks_.erase(uint64_t{key});
      }
    };
  }

  void open_workshop(Hire hire, std::unique_ptr<Link> link) {
    const Instrument* const instrument = find_(hire.instrument);
    if (instrument == nullptr || workshops_.size() >= kMostAtOnce) return;
    const auto place = workshops_.emplace(workshops_.end());
    place->emplace(*host_, *instrument, std::move(hire.order), std::move(link),
                   [this, place] { workshops_.erase(place); });
  }

  void tick() {
    for (auto& [key, task] : tasks_) {
      for (const auto& caller : task.callers) {
        task.wanted_at = env_.now();
        if (task.coordinator && caller->backlog_bytes() == 0)
          caller->send(task.coordinator->progress());
      }
    }
    std::erase_if(tasks_, [this](const auto& one) {
      return env_.now() - one.second.wanted_at > kUnwantedFor;
    });
    if (tasks_.empty() && workshops_.empty()) return host_.reset();
    ticking_ = env_.after(kProgressEvery, [this] { tick(); });
  }

  Env& env_;
  log::Roster roster_;
  log::RosterWatch roster_watch_{env_, roster_};
  Threads threads_;
  std::shared_ptr<archive::Directory> archive_;
  archive::FindInstrument find_;
  /// Null while there is nothing to do.
  std::unique_ptr<Host> host_;
  /// By the checksum of their request.
  std::map<uint64_t, Task> tasks_;
  std::list<std::optional<Workshop>> workshops_;
  Pending ticking_;
};

}  // namespace

std::unique_ptr<archive::OfflineService> make_service(Env& env, log::Roster roster, Threads threads,
                                                      std::shared_ptr<archive::Directory> archive,
                                                      archive::FindInstrument find) {
  return std::make_unique<Service>(env, std::move(roster), std::move(threads), std::move(archive),
                                   std::move(find));
}

}  // namespace halvard::reduction
