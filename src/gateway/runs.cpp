#include "gateway/runs.hpp"

#include <ranges>

#include "gateway/describe.hpp"

namespace halvard::gateway {

Runs::Runs(Env& env, const Instrument& instrument, const Book& book,
           std::function<void()> on_refreshed)
    : env_(env), instrument_(instrument), book_(book), on_refreshed_(std::move(on_refreshed)) {}

void Runs::note(const Commit& commit) {
  if (commit.retired) catalogue_[commit.retired->plan.id] = *commit.retired;
}

void Runs::refresh() {
  if (refreshing_.waiting()) return;
  const std::string key = run_key(instrument_.name, kNoRun);
  refreshing_ = env_.meta().list(key.substr(0, key.rfind('/') + 1), [this](const auto& values) {
    if (!values) return on_refreshed_();
    for (const MetaValue& value : *values) {
      if (auto run = decode<RunSummary>(value.value)) catalogue_[run->plan.id] = std::move(*run);
    }
    loaded_ = true;
    read_verdicts();
  });
}

void Runs::read_verdicts() {
  const std::string prefix = fmt::format("verdicts/{}/", instrument_.name);
  refreshing_ = env_.meta().list(prefix, [this, prefix](const auto& values) {
    for (const MetaValue& value : values.value_or(std::vector<MetaValue>())) {
      const auto run = parse_number<RunId>(std::string_view(value.key).substr(prefix.size()));
      Json verdict = Json::parse(value.value.text(), nullptr, false);
      if (run && verdict.is_object()) verdicts_[*run] = std::move(verdict);
    }
    if (values) fresh_until_ = env_.now() + 1s;
    on_refreshed_();
  });
}

const RunSummary* Runs::find(RunId run) const {
  for (const auto* runs : {&book_.runs, &catalogue_}) {
    if (const auto found = runs->find(run); found != runs->end()) return &found->second;
  }
  return nullptr;
}

const RunSummary* Runs::current() const {
  const RunSummary* stopping = nullptr;
  for (const RunSummary& run : book_.runs | std::views::values) {
    if (run.totals_at) continue;
    if (!run.plan.end || *run.plan.end > book_.published) return &run;
    stopping = &run;
  }
  return stopping;
}

RunId Runs::newest() const {
  RunId newest = catalogue_.empty() ? kNoRun : catalogue_.rbegin()->first;
  for (const auto& [id, run] : book_.runs) {
    if (run.plan.begin < book_.published || run.totals_at) newest = std::max(newest, id);
  }
  return newest;
}

void Runs::require_catalogue() const {
  if (!loaded_) {
    throw Refusal(Status::kUnavailable, "past runs are not known yet: etcd does not answer");
  }
}

const RunSummary& Runs::require(RunId run) const {
  if (const RunSummary* found = find(run)) return *found;
  require_catalogue();
  if (run == kNoRun) throw Refusal(Status::kNotFound, "{} has had no run yet", instrument_.name);
  throw Refusal(Status::kNotFound, "{} has no run {}", instrument_.name, run);
}

Json Runs::describe(const RunSummary& run) const {
  Json json = gateway::describe(instrument_, run, book_.published);
  if (const auto found = verdicts_.find(run.plan.id); found != verdicts_.end()) {
    json["recount"] = found->second;
  }
  return json;
}

Json Runs::describe(const RunPage& page) const {
  // One more than the limit from each shows whether any are left.
  std::map<RunId, const RunSummary*, std::greater<>> newest;
  for (const auto* runs : {&book_.runs, &catalogue_}) {
    const auto end = page.before ? runs->lower_bound(*page.before) : runs->end();
    auto run = std::reverse_iterator(end);
    for (size_t taken = 0; run != runs->rend() && taken <= page.limit; ++run, ++taken) {
      newest.emplace(run->first, &run->second);
    }
  }
  Json list = Json::array();
  for (const auto& [id, run] : newest) {
    if (list.size() < page.limit) list.push_back(describe(*run));
  }
  return {{"runs", list}, {"older", newest.size() > page.limit ? list.back()["id"] : Json()}};
}

}  // namespace halvard::gateway
