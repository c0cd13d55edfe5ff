#include "ops/cli/catalogue_operator.hpp"

#include "base/error.hpp"

namespace halvard::catalogue {
namespace {

constexpr Duration kOperatorPatience = 10s;

}  // namespace

Operator::Operator(shell::RealEnv& env, log::Roster roster, const Instrument& instrument)
    : env_(env),
      instrument_(instrument),
      log_(log::make_client(env, std::move(roster))),
      reader_(*log_, instrument, [] {}),
      editor_(env, *log_, instrument) {}

RunId Operator::newest() {
  catch_up();
  await([this] { return reader_.index().complete(); });
  return reader_.index().last().newest;
}

Record Operator::find(RunId run) {
  const std::optional<Record> record = find_unless_lost(run);
  refuse_lost(run, !record);
  return record.value();
}

std::optional<Record> Operator::find_unless_lost(RunId run) {
  newest();
  Search search(reader_.index(), run, 0, [] {});
  await([&search] { return search.poll() != nullptr; });
  return search.poll()->lost ? std::nullopt : std::optional(search.poll()->record);
}

bool Operator::is_in_history(const log::Landmark& landmark) {
  using Finding = log::LandmarkCheck::Finding;
  std::optional<Finding> finding;
  const log::LandmarkCheck check(*log_, instrument_.frame_stream(), landmark,
                                 [&finding](Finding found) { finding = found; });
  await([&finding] { return finding.has_value(); });
  return finding == Finding::kPresent;
}

void Operator::note(RunId run, const std::string& name, const std::string& json,
                    const std::function<void(Record&)>& also) {
  const auto was_lost = std::make_shared<bool>();
  const auto change = [=](Record& record, bool lost) {
    record.notes[name] = json;
    if (also) also(record);
    *was_lost = lost;
    return !lost;
  };
  const Pending saving = editor_.edit(run, change, [](const Record& /*saved*/) {});
  await([&saving] { return !saving.waiting(); });
  refuse_lost(run, *was_lost);
  // The log nodes must hear of the commit before this process ends, or readers would wait for them.
  catch_up();
}

void Operator::outdate() {
  const Pending saving = editor_.outdate([] {});
  await([&saving] { return !saving.waiting(); });
  catch_up();
}

void Operator::catch_up() {
  bool caught_up = false;
  const std::shared_ptr<void> waiting = reader_.catch_up([&caught_up] { caught_up = true; });
  await([&caught_up] { return caught_up; });
}

void Operator::await(const std::function<bool()>& done) {
  if (env_.run_until(done, kOperatorPatience)) return;
  const std::string cause = editor_.trouble();
  throw Error("the catalogue of {}'s runs does not answer. {}", instrument_.name,
              cause.empty() ? "`halvard status` says why." : cause);
}

void Operator::refuse_lost(RunId run, bool lost) const {
  if (lost) throw Error("no archive has the record of run {} of {}", run, instrument_.name);
}

}  // namespace halvard::catalogue
