#pragma once

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/catalogue/reader.hpp"
#include "platform/real_env.hpp"
#include "storage/log/landmark.hpp"

namespace halvard::catalogue {

/// An instrument's catalogue for a command. Each call runs `env` until it has its answer, and
/// throws `Error` with the cause if the cluster gives none within a few seconds.
class Operator {
 public:
  Operator(shell::RealEnv& env, log::Roster roster, const Instrument& instrument);

  /// Empty if the run has no record yet.
  Record find(RunId run);
  /// The same, but nothing in place of an error if the record is lost.
  std::optional<Record> find_unless_lost(RunId run);
  /// Whether the cluster's frame stream has that entry.
  bool is_in_history(const log::Landmark& landmark);
  /// The highest run that has a summary.
  RunId newest();
  /// Saves `json`, an object, in place of any earlier note of that name. `also` may change more of
  /// the record.
  void note(RunId run, const std::string& name, const std::string& json,
            const std::function<void(Record&)>& also = {});
  /// Gateways then answer from no record that is lost.
  void outdate();

 private:
  void await(const std::function<bool()>& done);
  void catch_up();
  void refuse_lost(RunId run, bool lost) const;

  shell::RealEnv& env_;
  const Instrument& instrument_;
  std::unique_ptr<log::Client> log_;
  Reader reader_;
  Editor editor_;
};

}  // namespace halvard::catalogue
