#include "pipeline/exports/overtaken_results.hpp"

#include "pipeline/catalogue/results.hpp"

namespace halvard::exports {

void OvertakenResults::take(RunId run, const catalogue::Record& record) {
  if (const auto users = users_.find(run); users != users_.end())
    due_.insert(users->second.begin(), users->second.end());
  for (const auto& [name, result] : record.results.by_name) {
    if (!record.summary || record.results.overtaken.contains(name)) continue;
    for (const auto& [used, use] : result.used) {
      users_[used].insert(run);
      due_.insert(run);
    }
  }
  if (!due_.empty()) go_on_soon();
}

void OvertakenResults::go_on_soon() {
  going_on_ = env_.after({}, [this] { go_on(); });
}

void OvertakenResults::go_on() {
  const auto soon = [this] { go_on_soon(); };
  if (!look_) {
    if (due_.empty()) return;
    if (!reader_) reader_.emplace(log_, instrument_, [] {});
    look_.emplace().run = due_.extract(std::prev(due_.end())).value();
    look_->catching_up = reader_->catch_up([this, soon] {
      look_->own.emplace(reader_->index(), look_->run, 0, soon);
      soon();
    });
  }
  const catalogue::Search::Found* const own = look_->own ? look_->own->poll() : nullptr;
  if (own == nullptr || look_->noting.waiting()) return;
  if (!look_->used) look_->used.emplace(reader_->index(), own->record.results, soon);
  const RunResults* const judged = look_->used->poll();
  if (judged == nullptr) return;
  if (judged->overtaken != own->record.results.overtaken) return note(*judged);
  look_.reset();
  soon();
}

void OvertakenResults::note(const RunResults& judged) {
  const auto change = [judged](catalogue::Record& record, bool /*lost*/) {
    RunResults& results = record.results;
    const size_t before = results.overtaken.size();
    for (const auto& [name, cause] : judged.overtaken) {
      if (catalogue::version_of(results, name) == catalogue::version_of(judged, name))
        results.overtaken.emplace(name, cause);
    }
    if (results.overtaken.size() == before) return false;
    ++results.changes;
    return true;
  };
  look_->noting = editor_.edit(look_->run, change, [this](const catalogue::Record& /*saved*/) {
    look_.reset();
    go_on_soon();
  });
}

}  // namespace halvard::exports
