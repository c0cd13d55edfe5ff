#include "pipeline/catalogue/importer.hpp"

#include <charconv>

namespace halvard::catalogue {
namespace {

/// Keys end in ten digits, so the first eight are a prefix of this many.
constexpr RunId kRunsAtOnce = 100;
constexpr Duration kListAgainAfter = 500ms;

}  // namespace

Importer::Importer(Env& env, Editor& editor, const Instrument& instrument)
    : env_(env), editor_(editor), instrument_(instrument) {
  go_on(0);
}

void Importer::go_on(RunId next) {
  step_ = editor_.note_imported(next, [this](RunId saved) {
    next_ = saved;
    if (finished()) return;
    list("runs", [this](std::map<RunId, Bytes> summaries) {
      list("verdicts", [this, summaries = std::move(summaries)](const auto& verdicts) {
        save(summaries, verdicts);
      });
    });
  });
}

void Importer::list(const std::string& kind,
                    const std::function<void(std::map<RunId, Bytes>)>& done) {
  const std::string prefix =
      fmt::format("{}/{}/{:08}", kind, instrument_.name, next_ / kRunsAtOnce);
  step_ = env_.meta().list(prefix, [=, this](const std::optional<std::vector<MetaValue>>& values) {
    if (!values) {
      step_ = env_.after(kListAgainAfter, [=, this] { list(kind, done); });
      return;
    }
    std::map<RunId, Bytes> by_run;
    for (const MetaValue& value : *values) {
      RunId within = 0;
      std::from_chars(value.key.data() + prefix.size(), value.key.data() + value.key.size(),
                      within);
      by_run[next_ + within] = value.value;
    }
    done(std::move(by_run));
  });
}

// The editor keeps changes in order, so the progress is saved only after them.
void Importer::save(const std::map<RunId, Bytes>& summaries,
                    const std::map<RunId, Bytes>& verdicts) {
  for (RunId run = next_; run < next_ + kRunsAtOnce; ++run) {
    Record old;
    if (summaries.contains(run)) old.summary = decode<RunSummary>(summaries.at(run));
    if (verdicts.contains(run)) old.notes[kRecountNote] = verdicts.at(run).text();
    if (!old.summary && old.notes.empty()) continue;
    const auto fill_in = [old](Record& record, bool /*lost*/) {
      if (!record.summary) record.summary = old.summary;
      record.notes.insert(old.notes.begin(), old.notes.end());
      return true;
    };
    static_cast<void>(editor_.edit(run, fill_in, [](const Record& /*saved*/) {}));
  }
  go_on(summaries.empty() ? kAllImported : next_ + kRunsAtOnce);
}

}  // namespace halvard::catalogue
