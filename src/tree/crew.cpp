#include "tree/crew.hpp"

#include "instrument/names.hpp"
#include "tree/deadlines.hpp"

namespace halvard::tree {

Crew::Crew(Env& env, Replayer& replayer, bool stand_in, std::function<void()> on_empty)
    : env_(env),
      replayer_(replayer),
      may_stand_in_(stand_in),
      on_empty_(std::move(on_empty)),
      patience_(kWorkerDeadline, kLongestDeadline) {}

void Crew::enlist(uint32_t index, std::unique_ptr<Link> link) {
  link->on_message = [this, index](const Message& message) { receive(index, message); };
  link->on_close = [this, index](const std::string& /*reason*/) { dismiss(index); };
  forget(index);
  members_[index] = {.link = std::move(link), .report = {worker_name(index)}};
  place_all();
}

void Crew::forget(uint32_t index) {
  if (const auto member = members_.extract(index)) replayer_.forget(*member.mapped().link);
}

void Crew::dismiss(uint32_t index) {
  forget(index);
  members_.empty() ? on_empty_() : place_all();
}

Crew::Ticket Crew::submit(Job job) {
  const uint64_t id = next_id_++;
  std::visit([id](auto& task) { task.id = id; }, job.task);
  place(id, jobs_[id] = std::move(job));
  return {nullptr, [this, id](void* /*nothing*/) { withdraw(id); }};
}

void Crew::withdraw(uint64_t id) {
  jobs_.erase(id);
  for (auto& [index, member] : members_) {
    if (member.sums.erase(id) > 0) member.link->send(worker::CancelSum{id});
  }
}

void Crew::place(uint64_t id, Job& job) {
  const auto has_it = [id](const Member& member) {
    return member.folds.contains(id) || member.sums.contains(id);
  };
  const auto home = members_.find(job.home);
  if (home != members_.end() && !has_it(home->second) && home->second.has_room()) {
    give(job.home, id, job);
  }
  // A sum may come to any node, so one that waited for its home worker could wait for ever.
  const bool is_sum = std::holds_alternative<worker::SumTask>(job.task);
  if ((!may_stand_in_ && !is_sum) || members_.empty()) return;
  if (std::ranges::any_of(members_,
                          [&](auto& item) { return has_it(item.second) && !item.second.late; })) {
    return;
  }
  // The same share keeps going to the same sibling, which can then take over its totals.
  auto sibling = std::next(members_.begin(), static_cast<ptrdiff_t>(job.home % members_.size()));
  for (size_t tried = 0; tried < members_.size(); ++tried) {
    if (!sibling->second.late && sibling->second.has_room()) {
      ++stand_in_tasks_;
      return give(sibling->first, id, job);
    }
    if (++sibling == members_.end()) sibling = members_.begin();
  }
}

void Crew::place_all() {
  for (auto& [id, job] : jobs_) place(id, job);
}

void Crew::give(uint32_t index, uint64_t id, Job& job) {
  Member& member = members_.at(index);
  const bool was_idle = member.folds.empty();
  if (const auto* task = std::get_if<worker::Task>(&job.task)) {
    if (std::exchange(member.settings_version, job.settings->version) != job.settings->version) {
      member.link->send(worker::UseSettings{*job.settings});
    }
    member.link->send(*task);
    if (task->more) ++part_tasks_;
    member.folds.insert(id);
  } else {
    member.link->send(std::get<worker::SumTask>(job.task));
    member.sums.insert(id);
  }
  if (was_idle && !member.late) watch(index);
}

void Crew::receive(uint32_t index, const Message& message) {
  Member& member = members_.at(index);
  const bool was_blocked = member.late || std::exchange(member.passed_over, false);
  const bool understood = dispatch(
      message, [&](worker::Result result) { accept(member, std::move(result)); },
      [&](Report report) { member.report = std::move(report); }, [](Working /*working*/) {});
  if (!understood && !replayer_.handle(*member.link, message)) return dismiss(index);
  member.late = member.late && !member.folds.empty();
  watch(index);
  if (was_blocked) place_all();
}

void Crew::accept(Member& member, worker::Result result) {
  const bool was_fold = member.folds.erase(result.id) > 0;
  member.sums.erase(result.id);
  auto job = jobs_.extract(result.id);
  if (job.empty()) return;
  if (was_fold) patience_.observe(env_.now() - member.active_at);
  job.mapped().done(std::move(result));
}

void Crew::watch(uint32_t index) {
  Member& member = members_.at(index);
  member.active_at = env_.now();
  if (member.folds.empty() && member.sums.empty()) return member.deadline.cancel();
  const Duration patience = member.folds.empty() ? Working::kPatience : patience_.value();
  member.deadline = env_.after(patience, [this, &member] {
    member.late = true;
    // Whatever it answers shows that it is back.
    member.link->send(Working{});
    place_all();
  });
}

void Crew::add_to(Report& report) const {
  report.metrics["stand_in_tasks_total"] = static_cast<double>(stand_in_tasks_);
  report.metrics["window_parts_total"] = static_cast<double>(part_tasks_);
  for (const auto& [index, member] : members_) {
    Report& part = report.parts.emplace_back(member.report);
    if (member.late && env_.now() - member.active_at > 200ms) {
      part.state = "late";
      part.problems.push_back(fmt::format(
          "{} is not answering; {}", part.name,
          may_stand_in_ ? "another worker computes its shares" : "its shares wait for it"));
    }
  }
}

}  // namespace halvard::tree
