#include "serve/gateway/reduction_desk.hpp"

#include "pipeline/catalogue/reductions.hpp"
#include "serve/api/limits.hpp"
#include "serve/gateway/user_lane.hpp"

namespace halvard::gateway {

Work ReductionDesk::take(const Ask& ask, RunId run, const Request& request,
                         const std::string& giver, Respond respond) {
  const auto errand = std::make_shared<Errand>(
      Errand{run, giver, request.body, std::move(respond), editor_.admit("reductions")});
  errand->asking = ask({.run = run, .steers = true},
                       std::bind_front(&ReductionDesk::parse, this, std::ref(*errand)));
  return errand;
}

void ReductionDesk::parse(Errand& errand, const Answer& run) {
  if (run.status != Status::kOk) return errand.respond(error_response(run.status, run.body.text()));
  const auto command = std::make_shared<ReductionCommand>();
  const auto refused = std::make_shared<std::optional<Response>>();
  const auto read = [=, instrument = instrument_, id = errand.run, body = std::move(errand.body)] {
    try {
      const Json record = Json::parse(run.body.text());
      if (record["state"] != "finished") {
        throw Refusal(Status::kConflict,
                      "run {} has not finished; to bin its events so far, add a histogram with a "
                      "backfill",
                      id);
      }
      const auto pulse = [&](const char* key) {
        return in_era(record["era"].get<Era>(), Pulse{record[key].get<uint64_t>()});
      };
      if (record["exposure"]["pulses"] == 0)
        throw Refusal(Status::kConflict, "run {} has no pulses", id);
      *command = parse_reduction(instrument->under(record["makeup"].get<uint32_t>()),
                                 {pulse("first_pulse"), pulse("last_pulse") + 1},
                                 parse_json(*body, kMaxCommandKeys), run.late_doubts);
      for (const Json& own : record["histograms"]) {
        if (!command->reduction || own["name"] != command->reduction->spec.name) continue;
        throw Refusal(Status::kConflict,
                      "run {} was recorded with a histogram '{}', which stays; give another name",
                      id, command->reduction->spec.name);
      }
    } catch (const Refusal& refusal) {
      *refused = error_response(refusal.status(), refusal.what());
    }
  };
  errand.step =
      env_.offload_in(fmt::format("{}/{}", instrument_->name, lane_of(errand.giver)), read,
                      [this, &errand, command, refused] {
                        *refused ? errand.respond(**refused) : save(errand, std::move(*command));
                      });
}

void ReductionDesk::save(Errand& errand, ReductionCommand command) {
  std::optional<Reduction>& reduction = command.reduction;
  if (reduction) {
    reduction->by = errand.giver;
    reduction->ordered_ns = env_.wall_ns();
    if (reduction->command == 0) reduction->command = env_.random();
  }
  const auto cause = std::make_shared<std::string>("no archive has its record");
  const auto change = [cause, reduction, replaces = command.replaces,
                       counted = std::move(errand.admitted)](catalogue::Record& record, Offset at) {
    cause->clear();
    try {
      return reduction ? catalogue::order(record, *reduction, replaces, at)
                       : catalogue::remove_reduction(record, replaces);
    } catch (const Error& error) {
      *cause = error.what();
      return false;
    }
  };
  const auto answer = [&errand, cause,
                       id = reduction ? reduction->command : 0](const catalogue::Record& record) {
    if (!cause->empty()) {
      return errand.respond(error_response(
          Status::kConflict, fmt::format("run {} cannot be reduced: {}", errand.run, *cause)));
    }
    const std::optional<HistogramId> made = catalogue::made_by(record, id);
    errand.respond(json_response({{"histogram", made ? Json(*made) : Json()}}));
  };
  errand.step = editor_.editor().attach(errand.run, change, std::move(command.order), answer);
}

}  // namespace halvard::gateway
