#pragma once

#include "workload/ledger_recorder.h"
#include "workload/native_program.h"

namespace cutover {

// Appends the traces of one native VM to a host's ledger.
class TraceReader {
 public:
  TraceReader(const Topology& topology, VmIndex vm, Ledger& ledger, HostTotals& totals,
              ViolationLog& violations)
      : vm_(vm), totals_(totals), recorder_(topology, totals.host, ledger, violations) {}

  TraceHeader ReadTrace(ByteSpan trace, Epoch epoch, bool is_migrating);

 private:
  void AddSteps(const Execution& steps, Epoch epoch, bool is_migrating);

  VmIndex vm_;
  HostTotals& totals_;
  // Not the host's, because each VM's calls arrive with their own delay.
  LedgerRecorder recorder_;
  Execution* execution_ = nullptr;
};

}  // namespace cutover
