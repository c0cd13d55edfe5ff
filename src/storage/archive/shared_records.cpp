#include "storage/archive/shared_records.hpp"

#include <algorithm>

#include "storage/log/record_reader.hpp"

namespace halvard::archive {
namespace {

/// A source whose batches are now pieces and now inline must not change readers each time.
constexpr uint64_t kPromptRecords = 600;

}  // namespace

/// Those that wait for the same record.
struct SharedRecords::Party {
  Offset next;
  std::vector<Member*> members;
  std::unique_ptr<log::Reader> reader;
  bool paced = true;
  /// The records before this closely follow one that listed a member's piece.
  Offset prompt_before;
};

class SharedRecords::Member final : public log::Reader {
 public:
  Member(SharedRecords& all, std::string name, uint32_t number, Events own)
      : stream(std::move(name)),
        stripe(number),
        events(std::make_shared<Events>(std::move(own))),
        all_(all) {}
  ~Member() override { all_.leave(*this); }
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;

  // It leaves, so that it holds no other back.
  void set_paused(bool paused) override {
    if (paused && party) {
      paused_at_ = party->next;
      all_.leave(*this);
    } else if (!paused && !party) {
      all_.join(*this, paused_at_);
    }
  }
  void set_lazy(bool /*lazy*/) override {}

  std::string stream;
  uint32_t stripe;
  std::shared_ptr<const Events> events;
  /// Null while it is paused.
  std::shared_ptr<Party> party;

 private:
  SharedRecords& all_;
  Offset paused_at_;
};

std::unique_ptr<log::Reader> SharedRecords::read(const std::string& stream, uint32_t stripe,
                                                 Offset from, Events events) {
  auto member = std::make_unique<Member>(*this, stream, stripe, std::move(events));
  join(*member, from);
  return member;
}

std::shared_ptr<SharedRecords::Party> SharedRecords::find(const std::string& stream, Offset next,
                                                          const Party* other_than) {
  for (const std::shared_ptr<Party>& party : parties_[stream]) {
    if (party->next == next && party.get() != other_than) return party;
  }
  return nullptr;
}

void SharedRecords::follow(const std::string& stream, const std::shared_ptr<Party>& party) {
  const std::weak_ptr weak = party;
  const auto on_gap = [weak](const log::Gap& gap) {
    tell(*weak.lock(), [gap](const Events& events) { events.on_gap(gap); });
  };
  party->reader =
      read_records(log_,
                   {.stream = stream,
                    .from = party->next,
                    .background = true,
                    .on_gap = on_gap,
                    .paced = party->paced},
                   [this, weak](Offset offset, const Record& record, const auto& /*parts*/) {
                     deliver(weak.lock(), offset, record);
                   });
}

void SharedRecords::join(Member& member, Offset next) {
  member.party = find(member.stream, next, nullptr);
  if (!member.party) {
    member.party = parties_[member.stream].emplace_back(std::make_shared<Party>(Party{next}));
    follow(member.stream, member.party);
  }
  member.party->members.push_back(&member);
}

void SharedRecords::leave(Member& member) {
  const std::shared_ptr<Party> party = std::exchange(member.party, nullptr);
  if (!party) return;
  std::erase(party->members, &member);
  if (party->members.empty()) std::erase(parties_[member.stream], party);
}

void SharedRecords::tell(const Party& party, const std::function<void(const Events&)>& news) {
  std::vector<std::weak_ptr<const Events>> all;
  all.reserve(party.members.size());
  for (const Member* member : party.members) all.push_back(member->events);
  for (const auto& one : all) {
    if (const auto events = one.lock()) news(*events);
  }
}

// Each listed piece is read from a disk that frames wait for. Paced records would bring those reads
// in bursts. See journal/bugs/paced-archivers-delay-frames.md.
void SharedRecords::choose_pace(const std::shared_ptr<Party>& party, const Record& record) {
  const auto has_piece = [&](const Member* member) {
    return member->stripe < record.listing.pieces.size();
  };
  if (std::ranges::any_of(party->members, has_piece))
    party->prompt_before = party->next + kPromptRecords;
  const bool paced = party->next >= party->prompt_before;
  if (std::exchange(party->paced, paced) != paced) follow(party->members.front()->stream, party);
}

void SharedRecords::deliver(const std::shared_ptr<Party>& party, Offset offset,
                            const Record& record) {
  party->next = offset + 1;
  tell(*party, [&](const Events& events) { events.on_record(offset, record); });
  if (party->members.empty()) return;
  const auto other = find(party->members.front()->stream, party->next, party.get());
  if (!other) return choose_pace(party, record);
  const auto [goes, stays] = party->paced ? std::pair(party, other) : std::pair(other, party);
  for (Member* member : std::vector(goes->members)) {
    leave(*member);
    member->party = stays;
    stays->members.push_back(member);
  }
}

}  // namespace halvard::archive
