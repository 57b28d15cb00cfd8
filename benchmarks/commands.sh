#!/usr/bin/env bash
# Times `wallet pay` and `wallet pay-batch` (3 of 20,000 rows, their repeats, then 3 of 10 rows) on a new local cluster of 8 operators,
# and then the Java SDK with sequential payments and with chosen ids.
# Usage: benchmarks/commands.sh [TARNWELL]. With an older build's launcher it skips the batch.
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "$0")")")
tarnwell=$(readlink -f "${1:-$root/bin/tarnwell}")
readonly PAYMENT_COUNT=21 BATCH_COUNT=3 ROW_COUNT=20000
directory=$(mktemp -d)
trap '"$tarnwell" cluster down --dir "$directory/net" >/dev/null; rm -rf "$directory"' EXIT
cd "$directory"

run_wallet() {
  "$tarnwell" wallet "$1" --network net/network.json --key "$2" "${@:3}"
}

measure_ms() {
  local start_us=${EPOCHREALTIME/./}
  "$@" >output 2>&1 || { cat output >&2 && return 1; }
  echo $(((${EPOCHREALTIME/./} - start_us) / 1000))
}

# Arguments: the label, the number of the first batch, and the row count.
time_batches() {
  local batch batch_ms
  for batch in $(seq "$2" $(($2 + BATCH_COUNT - 1))); do
    awk -v batch="$batch" -v rows="$3" '{ address[NR - 1] = $0 } END {
      print "address,amount,memo"
      for (row = 0; row < rows; row++) print address[row % NR] "," 1 + row % 97 ",salary " batch "/" row
    }' addresses >"$batch.csv"
    [[ -f $batch.id ]] || cat /proc/sys/kernel/random/uuid >"$batch.id"
    batch_ms=$(measure_ms run_wallet pay-batch payer.key "$batch.csv" --id "$(<"$batch.id")" --allow-similar)
    echo "$1_ms: $batch_ms"
  done
}

"$tarnwell" cluster up --dir net >/dev/null
for ledger in {0..7}; do
  run_wallet create "$ledger.key" --ledger "$ledger"
done >addresses
payer=$(run_wallet create payer.key --ledger 0)
"$tarnwell" cluster fund --dir net --to "$payer" --amount 1000000000 >/dev/null
# The start-up cache is recorded in the background.
sleep 15

for _ in $(seq "$PAYMENT_COUNT"); do
  measure_ms run_wallet pay payer.key --to "$(sed -n 2p addresses)" --amount 1
done | sort -n >pay_ms
echo "pay_ms: $(xargs <pay_ms)"

if "$tarnwell" wallet pay-batch --help 2>&1 | grep -e --allow-similar >/dev/null; then
  time_batches batch 1 "$ROW_COUNT"
  time_batches repeat 1 "$ROW_COUNT"
  time_batches small_batch $((BATCH_COUNT + 1)) 10
fi
source "$root/bin/lib/jdk.sh"
find_jdk java
for program in SequentialPayments ChosenIds; do
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "${tarnwell%/bin/*}/build/lib/*" \
    "$root/benchmarks/$program.java" net/network.json payer.key "$(sed -n 2p addresses)"
done
echo "median_pay_ms=$(sed -n "$((PAYMENT_COUNT / 2 + 1))p" pay_ms)"
