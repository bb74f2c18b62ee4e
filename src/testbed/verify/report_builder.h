#pragma once

#include "report/report.h"
#include "verify/run_facts.h"
#include "verify/run_record.h"

namespace cutover {

// Fills every field but `mode`, `cut`, `faults` and `steps`. The caller may add errors and notes.
Report BuildReport(const RunRecord& record, const RunFacts& facts);

}  // namespace cutover
