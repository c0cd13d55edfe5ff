// The catalogue on a simulated log, as its editors change it and as a gateway shows it.

#include <gmock/gmock.h>

#include "gateway/toy.hpp"
#include "log/actors.hpp"
#include "log/log_nodes.hpp"
#include "pipeline/catalogue/deletion_notes.hpp"
#include "pipeline/catalogue/importer.hpp"
#include "serve/queries/run_query.hpp"
#include "storage/log/messages.hpp"

namespace halvard::catalogue {
namespace {

using gateway::Json;
using gateway::toy;

struct Member {
  Member(Env& process, const log::Roster& roster)
      : env(process), log(log::make_client(env, roster)) {}

  Env& env;
  std::unique_ptr<log::Client> log;
  Editor editor{env, *log, toy()};
};

struct Gateway : Member {
  using Member::Member;

  FrameState frame_state;
  gateway::Orders orders;
  gateway::Runs runs{env, *log, toy(), frame_state, orders, [] {}};
};

RunSummary summary_of(RunId run) {
  return {.plan = {.id = run, .title = fmt::format("run {}", run)}, .totals_at = Offset{run}};
}

class CatalogueTest : public testing::Test {
 protected:
  CatalogueTest() {
    world.add("archiver", [this](Env& env) {
      return std::make_shared<log::ArchivingActor>(env, logs.roster(), toy().catalogue_stream(),
                                                   archive, follows_from);
    });
  }
  void TearDown() override { world.kill("archiver"); }

  template <class T = Member>
  std::unique_ptr<T> start() {
    return std::make_unique<T>(world.add_client(fmt::format("member-{}", ++started)),
                               logs.roster());
  }

  void change(Member& member, RunId run, const std::function<void(Record&)>& edit) {
    const auto always = [edit](Record& record, bool /*lost*/) {
      edit(record);
      return true;
    };
    changes.push_back(member.editor.edit(run, always, [](const Record&) {}));
  }
  void note(Member& member, RunId run, const std::string& name, int value) {
    change(member, run, [=](Record& record) {
      record.notes[name] = Json{{"value", value}}.dump();
    });
  }
  void settle() {
    for (const Pending& change : changes) {
      ASSERT_TRUE(world.run_until([&] { return !change.waiting(); }, 60s));
    }
    changes.clear();
  }
  void finish_runs(RunId first, RunId last) {
    for (RunId run = first; run <= last; ++run) {
      change(*root, run, [run](Record& record) { record.summary = summary_of(run); });
      if (run % 500 == 0) settle();
    }
    changes.push_back(root->editor.note_imported(kAllImported, [](RunId) {}));
    settle();
  }

  Json ask(Gateway& gateway, const gateway::Question& question) {
    gateway::RunQuery query(gateway.runs, question);
    std::optional<Json> answer;
    const auto answered = [&] {
      if (!answer) answer = query.describe();
      return answer.has_value();
    };
    EXPECT_TRUE(world.run_until(answered, 60s));
    return answer.value_or(Json());
  }
  /// Pages through them all.
  std::map<RunId, Json> all_runs(size_t limit) {
    const auto gateway = start<Gateway>();
    std::map<RunId, Json> runs;
    for (gateway::RunPage page{.limit = limit};;) {
      const Json answer = ask(*gateway, {.page = page});
      for (const Json& run : answer["runs"]) EXPECT_TRUE(runs.emplace(run["id"], run).second);
      if (answer["older"].is_null()) return runs;
      page.before = answer["older"];
    }
  }
  void put_in_etcd(const std::string& key, const Bytes& value) {
    changes.push_back(root->env.meta().swap(key, 0, value, [](const SwapResult&) {}));
  }

  sim::Disk archive;
  std::optional<Offset> follows_from = Offset{};
  sim::World world{1};
  sim::LogNodes logs{world, 3, {"archiver"}};
  int started = 0;
  std::unique_ptr<Member> root = start();
  std::vector<Pending> changes;
};

TEST_F(CatalogueTest, RivalEditorsLoseNoChangeWhileLogNodesFail) {
  finish_runs(1, 300);
  const std::array members{start(), start(), start()};
  std::map<std::pair<RunId, std::string>, int> expected;
  for (int value = 0; value < 600; ++value) {
    const size_t member = world.below(members.size());
    const RunId run = 1 + world.below(300);
    const std::string name = fmt::format("by_{}", member);
    note(*members.at(member), run, name, expected[{run, name}] = value);
    if (value % 100 == 20) world.kill(logs.address(world.below(logs.size())));
    if (value % 100 == 50) world.heal();
    world.run_for(world.between({}, 60ms));
  }
  settle();
  std::map<std::pair<RunId, std::string>, int> found;
  const std::map<RunId, Json> runs = all_runs(7);
  ASSERT_EQ(runs.size(), 300);
  for (const auto& [id, run] : runs) {
    EXPECT_EQ(run["title"], summary_of(id).plan.title);
    for (const auto& item : run.items()) {
      if (item.key().starts_with("by_")) found[{id, item.key()}] = item.value()["value"];
    }
  }
  EXPECT_EQ(found, expected);
}

TEST_F(CatalogueTest, AStartAndAPageReadLittleAmongFiftyThousandRuns) {
  finish_runs(1, 50'000);
  world.run_for(5s);
  for (const RunId before : {50'001, 31'234, 101}) {
    Env& env = world.add_client(fmt::format("gateway-{}", before));
    size_t reads = 0;
    world.tamper(env.address(), [&reads](Message& message) {
      if (message.type != log::Subscribe::kType) return;
      reads += decode<log::Subscribe>(message.body).value().turn != 0 ? 1 : 0;
    });
    Gateway gateway(env, logs.roster());
    const Json page = ask(gateway, {.page = {before, 100}});
    ASSERT_EQ(page["runs"].size(), 100);
    EXPECT_EQ(page["runs"][99]["title"], summary_of(before - 100).plan.title);
    // A read that the log nodes pass on to the archiver takes up to four requests.
    EXPECT_THAT(reads, testing::AllOf(testing::Gt(0), testing::Le(4 * 6)));
    world.tamper(env.address(), [](Message&) {});
  }
}

TEST_F(CatalogueTest, HugeSummariesShortenAPage) {
  for (RunId run = 1; run <= 20; ++run) {
    change(*root, run, [run](Record& record) {
      record.summary = summary_of(run);
      record.summary->plan.title.assign(size_t{3} << 20, 'x');
    });
  }
  finish_runs(21, 21);
  EXPECT_EQ(ask(*start<Gateway>(), {})["runs"].size(), 4);
  EXPECT_EQ(all_runs(100).size(), 21);
}

TEST_F(CatalogueTest, RunsInEtcdAreImportedThoughRootsFailMeanwhile) {
  for (RunId run = 1; run <= 450; ++run) {
    if (run != 7) put_in_etcd(fmt::format("runs/toy/{:010}", run), encode(summary_of(run)));
  }
  put_in_etcd("runs/toy2/0000000007", encode(summary_of(7)));
  for (const char* key : {"verdicts/toy/0000000100", "verdicts/toy/0000000399"}) {
    put_in_etcd(key, Bytes::copy_of(std::string_view(R"({"value":1})")));
  }
  note(*root, 399, kRecountNote, 2);
  settle();
  int roots = 0;
  for (bool finished = false; !finished; ++roots) {
    ASSERT_LT(roots, 100);
    const auto member = start();
    const Importer importer(member->env, member->editor, toy());
    finished = world.run_until([&] { return importer.finished(); }, world.between(10ms, 40ms));
  }
  EXPECT_GT(roots, 1);
  world.set_etcd_up(false);
  const std::map<RunId, Json> runs = all_runs(100);
  EXPECT_EQ(runs.size(), 449);
  EXPECT_EQ(runs.at(450)["title"], "run 450");
  EXPECT_EQ(runs.at(100)["recount"]["value"], 1);
  EXPECT_EQ(runs.at(399)["recount"]["value"], 2);
}

TEST_F(CatalogueTest, LostRunsAreNamedAndReturnWithTheArchive) {
  finish_runs(1, 40);
  note(*root, 3, kRecountNote, 1);
  settle();
  world.run_for(5s);
  world.kill("archiver");
  const auto backup = archive.contents;
  auto& entries = archive.contents.entries.at(log::archive_segment(toy().catalogue_stream()));
  entries.erase(entries.begin(), std::prev(entries.end()));
  world.restart("archiver");

  root = start();
  finish_runs(41, 42);
  const Json page = ask(*start<Gateway>(), {});
  EXPECT_EQ(page["runs"].size(), 3);
  EXPECT_EQ(page["lost"].size(), 39);

  world.kill("archiver");
  for (const auto& [offset, entry] : backup.entries.begin()->second) entries.emplace(offset, entry);
  world.restart("archiver");
  EXPECT_EQ(all_runs(100).size(), 42);
}

TEST_F(CatalogueTest, TheArchiversDeletionsAreNotedOnceTheirRunsPulsesAreKnown) {
  const auto finish = [this](RunId run) {
    change(*root, run, [run](Record& record) {
      record.summary = summary_of(run);
      record.summary->plan.begin = Pulse{run * 100};
      record.summary->plan.end = Pulse{run * 100 + 50};
    });
    settle();
  };
  finish_runs(1, 3);
  for (const RunId run : {1, 2, 3}) finish(run);
  note(*root, 3, kDeletedNote, 7);
  settle();
  const auto archiver = start();
  DeletionNotes notes(archiver->env, *archiver->log, toy(), [] {
    return [](RunId run) {
      return run < 5 ? std::nullopt : std::optional(RunPlan{.id = run, .begin = Pulse{run * 100}});
    };
  });
  notes.take({{1, Pulse{100}, Pulse{150}, "ada"},
              {2, Pulse{160}, Pulse{170}, "another history"},
              {3, Pulse{300}, Pulse{350}, "ada"},
              {4, Pulse{350}, Pulse{420}, "bo"},
              {5, Pulse{500}, Pulse{501}, "cy"},
              {6, Pulse{560}, Pulse{600}, "another history"}});
  world.run_for(10s);
  finish(4);
  world.run_for(10s);
  // Only a note from before they finish can be there.
  notes.take({});
  for (const RunId run : {5, 6}) finish(run);
  std::map<RunId, Json> runs = all_runs(10);
  EXPECT_EQ(runs[1]["deleted"]["by"], "ada");
  EXPECT_EQ(runs[1]["deleted"]["before_file"], true);
  EXPECT_FALSE(runs[2].contains("deleted"));
  EXPECT_EQ(runs[3]["deleted"], (Json{{"value", 7}}));
  EXPECT_EQ(runs[4]["deleted"]["by"], "bo");
  EXPECT_EQ(runs[5]["deleted"]["by"], "cy");
  EXPECT_FALSE(runs[6].contains("deleted"));
}

TEST_F(CatalogueTest, ADeletionIsNotedThoughOthersKeepComing) {
  finish_runs(1, 1);
  change(*root, 1, [](Record& record) {
    record.summary = summary_of(1);
    record.summary->plan.begin = Pulse{100};
    record.summary->plan.end = Pulse{150};
  });
  settle();
  const auto archiver = start();
  DeletionNotes notes(archiver->env, *archiver->log, toy(),
                      [] { return DeletionNotes::BegunRuns(); });
  std::vector<archive::Deletion> all{{1, Pulse{100}, Pulse{150}, "retention"}};
  for (uint64_t second = 0; second < 10; ++second) {
    all.push_back({kNoRun, Pulse{200 + 2 * second}, Pulse{201 + 2 * second}, "retention"});
    notes.take(all);
    world.run_for(1s);
  }
  notes.take({});
  EXPECT_EQ(all_runs(10)[1]["deleted"]["by"], "retention");
}

}  // namespace
}  // namespace halvard::catalogue
