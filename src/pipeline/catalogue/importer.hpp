#pragma once

#include <vector>

#include "pipeline/catalogue/editor.hpp"

namespace halvard::catalogue {

/// Copies the summaries and verdicts that c06fc0c kept in etcd into the catalogue, a hundred
/// runs at a time. It carries on where an earlier importer stopped, and leaves etcd as it is.
class Importer {
 public:
  Importer(Env& env, Editor& editor, const Instrument& instrument);

  bool finished() const { return next_ == kAllImported; }

 private:
  void go_on(RunId next);
  /// Lists one kind of key for the present hundred runs, until etcd answers.
  void list(const std::string& kind, const std::function<void(std::map<RunId, Bytes>)>& done);
  void save(const std::map<RunId, Bytes>& summaries, const std::map<RunId, Bytes>& verdicts);

  Env& env_;
  Editor& editor_;
  const Instrument& instrument_;
  RunId next_ = 0;
  Pending step_;
};

}  // namespace halvard::catalogue
