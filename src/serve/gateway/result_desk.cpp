#include "serve/gateway/result_desk.hpp"

#include "base/levels.hpp"
#include "serve/gateway/user_lane.hpp"

namespace halvard::gateway {

Work ResultDesk::take(const Ask& ask, RunId run, const Request& request, const std::string& giver,
                      Respond respond) {
  if (known_level() < kLevel4) {
    throw Refusal(Status::kConflict, "results need format level {}; run `halvard level --raise`",
                  kLevel4);
  }
  const auto errand = std::make_shared<Errand>(
      Errand{run, giver, request.body, std::move(respond), editor_.admit("results"), ask});
  errand->asking = ask({.run = run, .results = ResultsWanted{.only_run = true}, .steers = true},
                       std::bind_front(&ResultDesk::parse, this, std::ref(*errand)));
  return errand;
}

void ResultDesk::parse(Errand& errand, const Answer& run) {
  if (!run.run) return errand.respond(error_response(run.status, run.body.text()));
  const auto publication = std::make_shared<Publication>();
  const auto refused = std::make_shared<std::optional<Response>>();
  const auto read = [=, shown = run.run, body = std::move(errand.body)] {
    try {
      *publication = parse_publication(parse_json(*body), shown->reach, shown->preset);
    } catch (const Refusal& refusal) {
      *refused = error_response(refusal.status(), refusal.what());
    }
  };
  // The giver's commands have another lane, so that no large result holds up a stop.
  errand.step =
      env_.offload_in(fmt::format("{}/{}/results", instrument_, lane_of(errand.giver)), read,
                      [this, &errand, publication, refused] {
                        *refused ? errand.respond(**refused) : look_at_uses(errand, publication);
                      });
}

void ResultDesk::look_at_uses(Errand& errand, const std::shared_ptr<Publication>& publication) {
  errand.unanswered = publication->uses.size();
  if (errand.unanswered == 0) return save(errand, std::move(*publication));
  for (const StatedUse& stated : publication->uses) {
    const auto take = [this, &errand, publication, stated](const Answer& used) {
      if (errand.unanswered == 0) return;
      if (!used.run) {
        errand.unanswered = 0;
        return errand.respond(error_response(used.status, used.body.text()));
      }
      add_use(stated, used.run->reach, errand.run, publication->change);
      if (--errand.unanswered == 0) save(errand, std::move(*publication));
    };
    errand.asking_more.push_back(
        errand.ask({.run = stated.run, .results = ResultsWanted{.only_run = true}}, take));
  }
}

void ResultDesk::save(Errand& errand, Publication publication) {
  catalogue::ResultChange& change = publication.change;
  if (change.id == 0) change.id = env_.random();
  if (change.result) {
    change.result->by = errand.giver;
    change.result->published_ns = env_.wall_ns();
  }
  const auto cause = std::make_shared<std::string>("no archive has its record");
  const auto apply = [cause, change, counted = std::move(errand.admitted)](
                         catalogue::Record& record, Offset at) {
    cause->clear();
    try {
      return catalogue::change_result(record, change, at);
    } catch (const Error& error) {
      *cause = error.what();
      return false;
    }
  };
  const auto answer = [&errand, cause, change](const catalogue::Record& record) {
    if (!cause->empty()) {
      return errand.respond(
          error_response(Status::kConflict, fmt::format("run {}: {}", errand.run, *cause)));
    }
    const std::optional<uint64_t> made = catalogue::version_made_by(record.results, change.id);
    errand.respond(json_response(
        {{"saved", made.has_value()},
         {"version", made.value_or(catalogue::version_of(record.results, change.name))}}));
  };
  errand.step = editor_.editor().attach(errand.run, apply, std::move(publication.body), answer);
}

}  // namespace halvard::gateway
