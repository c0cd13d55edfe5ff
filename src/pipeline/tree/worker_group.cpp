#include "pipeline/tree/worker_group.hpp"

#include <algorithm>
#include <ranges>

#include "model/instrument/names.hpp"
#include "runtime/durations.hpp"

namespace halvard::tree {

WorkerGroup::WorkerGroup(Env& env, Replayer& replayer, bool stand_in,
                         std::function<void()> on_empty)
    : env_(env),
      replayer_(replayer),
      may_stand_in_(stand_in),
      on_empty_(std::move(on_empty)),
      usual_fold_(kLeastWait, kLongestWait),
      usual_sum_(kSilence, kSilence) {}

void WorkerGroup::enlist(uint32_t index, std::unique_ptr<Link> link) {
  link->gather_sends();
  link->on_message = [this, index](const Message& message) { receive(index, message); };
  link->on_close = [this, index](const std::string& /*reason*/) { dismiss(index); };
  forget(index);
  members_[index] = {.link = std::move(link), .report = {worker_name(index)}};
  place_all();
}

void WorkerGroup::forget(uint32_t index) {
  if (const auto member = members_.extract(index)) replayer_.forget(*member.mapped().link);
}

void WorkerGroup::dismiss(uint32_t index) {
  forget(index);
  members_.empty() ? on_empty_() : place_all();
}

WorkerGroup::Ticket WorkerGroup::submit(Job job) {
  const uint64_t id = next_id_++;
  std::visit([id](auto& task) { task.id = id; }, job.task);
  Work& work = jobs_[id];
  static_cast<Job&>(work) = std::move(job);
  // A sum may come to any node, so one that waited for its home worker could wait for ever.
  const bool is_sum = std::holds_alternative<worker::SumTask>(work.task);
  if (may_stand_in_ || is_sum) {
    work.hedge.emplace(env_, is_sum ? usual_sum_ : usual_fold_, budget_,
                       Hedge::Work{std::bind_front(&WorkerGroup::is_excused, this, id),
                                   [this, id] { pass_over(id); }});
  }
  queue(id, work);
  place();
  return {nullptr, [this, id](void* /*nothing*/) { withdraw(id); }};
}

bool WorkerGroup::let_sleep(uint32_t home, const worker::Task& task, uint64_t settings_version) {
  const auto found = members_.find(home);
  // It is woken to make new tables before events come, and for its snapshots.
  if (found == members_.end() || found->second.settings_version != settings_version ||
      task.barrier || task.earlier || task.more || !for_home_[home].empty()) {
    return false;
  }
  const auto [slept, is_first] = found->second.slept.try_emplace(task.share, task);
  if (!is_first && (slept->second.end != task.begin || slept->second.run != task.run)) return false;
  slept->second.end = task.end;
  return true;
}

void WorkerGroup::send_ahead(const TableSection& section, const Bytes& bytes, bool whole,
                             const TableValues& kept) {
  for (Member& member : members_ | std::views::values) {
    member.follows_sections = (member.follows_sections || section.begin == 0) &&
                              member.link->backlog_bytes() < kMaxUnreadBytes;
    if (member.follows_sections) member.link->send(worker::ComingSection{section, bytes});
    if (!whole) continue;
    // A worker that has missed it may drop its older copy of it before the prefetch drops this one.
    member.ahead.erase(section.hash);
    if (member.follows_sections) member.ahead.insert(section.hash);
    std::erase_if(member.ahead, [&kept](uint64_t hash) { return !kept.contains(hash); });
  }
}

void WorkerGroup::unqueue(uint64_t id) {
  if (const auto job = jobs_.find(id); job != jobs_.end()) for_home_[job->second.home].erase(id);
  for_sibling_.erase(id);
}

void WorkerGroup::withdraw(uint64_t id) {
  unqueue(id);
  jobs_.erase(id);
  for (auto& [index, member] : members_) {
    if (member.sums.erase(id) > 0) member.link->send(worker::CancelSum{id});
    if (member.is_idle()) member.late = false;
  }
}

bool WorkerGroup::is_silent() const {
  return std::ranges::all_of(members_ | std::views::values, [this](const Member& member) {
    return !member.is_idle() && env_.now() - member.active_at > kSilence;
  });
}

// While every worker owes a fold, the machine is short of cores, and a sibling would be no quicker.
bool WorkerGroup::is_excused(uint64_t id, Instant since) const {
  const auto members = members_ | std::views::values;
  const uint32_t home = jobs_.at(id).home;
  return std::ranges::none_of(members, [](const Member& one) { return one.folds.empty(); }) ||
         std::ranges::any_of(members_, [&](const auto& item) {
           return (item.first == home || item.second.holds(id)) && item.second.active_at > since;
         });
}

void WorkerGroup::pass_over(uint64_t id) {
  bool changed = false;
  for (auto& [index, member] : members_) {
    if (member.late || (index != jobs_.at(id).home && !member.holds(id))) continue;
    changed = member.late = true;
  }
  if (changed) place_all();
}

// A home that is only full is waited for. It would have to replay whatever a sibling took from it.
bool WorkerGroup::needs_sibling(uint64_t id, const Work& job) const {
  return job.hedge && std::ranges::none_of(members_, [&](const auto& item) {
           return (item.first == job.home || item.second.holds(id)) && !item.second.late;
         });
}

void WorkerGroup::queue(uint64_t id, const Work& job) {
  const auto home = members_.find(job.home);
  if (home != members_.end() && !home->second.holds(id)) for_home_[job.home].insert(id);
  if (needs_sibling(id, job)) for_sibling_.insert(id);
}

void WorkerGroup::place() {
  for (auto& [index, member] : members_) {
    std::set<uint64_t>& ids = for_home_[index];
    for (; !ids.empty() && member.has_room(); ids.erase(ids.begin())) {
      give(index, *ids.begin(), jobs_.at(*ids.begin()));
    }
  }
  for (; !for_sibling_.empty(); for_sibling_.erase(for_sibling_.begin())) {
    const uint64_t id = *for_sibling_.begin();
    Work& job = jobs_.at(id);
    if (needs_sibling(id, job) && !place_at_sibling(id, job)) return;
  }
}

bool WorkerGroup::place_at_sibling(uint64_t id, Work& job) {
  if (members_.empty()) return false;
  // The same share keeps going to the same sibling, which can then take over its totals.
  auto sibling = std::next(members_.begin(), static_cast<ptrdiff_t>(job.home % members_.size()));
  for (size_t tried = 0; tried < members_.size(); ++tried) {
    if (!sibling->second.late && sibling->second.has_room()) {
      ++stand_in_tasks_;
      give(sibling->first, id, job);
      return true;
    }
    if (++sibling == members_.end()) sibling = members_.begin();
  }
  return false;
}

void WorkerGroup::place_all() {
  for (const auto& [id, job] : jobs_) queue(id, job);
  place();
}

void WorkerGroup::give(uint32_t index, uint64_t id, Job& job) {
  Member& member = members_.at(index);
  if (member.is_idle()) member.active_at = env_.now();
  if (const auto* task = std::get_if<worker::Task>(&job.task)) {
    if (std::exchange(member.settings_version, job.settings->version) != job.settings->version ||
        member.tables.has_news(job.settings->revision.parts)) {
      for (const uint64_t hash : member.ahead) member.tables.assume(hash);
      member.link->send(worker::UseSettings{member.tables.to_send(*job.settings)});
    }
    if (const auto slept = member.slept.extract(task->share)) member.link->send(slept.mapped());
    member.link->send(*task);
    if (task->more) ++part_tasks_;
    member.folds.insert(id);
  } else {
    for (const auto& [share, slept] : std::exchange(member.slept, {})) member.link->send(slept);
    member.link->send(std::get<worker::SumTask>(job.task));
    member.sums.insert(id);
  }
}

void WorkerGroup::receive(uint32_t index, const Message& message) {
  Member& member = members_.at(index);
  member.late = false;
  member.active_at = env_.now();
  const bool understood = dispatch(
      message, [&](worker::Result result) { accept(member, std::move(result)); },
      [&](Report report) { member.report = std::move(report); }, [](Working /*working*/) {});
  if (!understood && !replayer_.handle(*member.link, message)) return dismiss(index);
  place();
}

void WorkerGroup::accept(Member& member, worker::Result result) {
  member.folds.erase(result.id);
  member.sums.erase(result.id);
  unqueue(result.id);
  auto job = jobs_.extract(result.id);
  if (job.empty()) return;
  if (result.gone && std::holds_alternative<worker::Task>(job.mapped().task)) ++lost_tasks_;
  if (job.mapped().hedge) job.mapped().hedge->finish();
  job.mapped().done(std::move(result));
}

void WorkerGroup::add_to(Report& report) const {
  report.metrics["stand_in_tasks_total"] = static_cast<double>(stand_in_tasks_);
  report.metrics["tasks_fetched_again_total"] = static_cast<double>(lost_tasks_);
  report.metrics["window_parts_total"] = static_cast<double>(part_tasks_);
  for (const auto& [index, member] : members_) {
    Report& part = report.parts.emplace_back(member.report);
    if (env_.now() - member.active_at > (member.folds.empty() ? kSilence : kLongestWait) &&
        !member.is_idle()) {
      part.state = "late";
      part.problems.push_back(fmt::format(
          "{} is not answering; {}", part.name,
          may_stand_in_ ? "another worker computes its shares" : "its shares wait for it"));
    }
  }
}

}  // namespace halvard::tree
