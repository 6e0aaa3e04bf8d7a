"""Runs the branch job once, and changes the query nodes' experimental settings in each window."""
import collections, glob, os, subprocess, sys, time
run_index = len(glob.glob('/tmp/settings-run-*')); open(f'/tmp/settings-run-{run_index}', 'w')
variant, *modes = sys.argv[1 + run_index].split(); print(variant)
environment = dict(os.environ, **dict(pair.split('=') for pair in variant.split(',')))
def apply_settings(mode):
    values = {item[0]: item[1:] for item in mode.split(',')}
    open('/tmp/experiment-settings', 'w').write(' '.join(values.get(name, '0') for name in 'mhsqlpw'))
apply_settings('m0')
command = f'target/release/pagefork bench branch-jobs --rate 1600 --warm-up 14 --duration {4 * len(modes)} --retention-seconds 4 --lifetime-scale 0.15 --tenants 200 --data-megabytes 2000'
bench = subprocess.Popen(command.split(), env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
def read_ticks(path):
    fields = open(path + '/stat').read().rsplit(')', 1)[1].split()
    return int(fields[11]) + int(fields[12])
def read_totals():
    totals = collections.Counter()
    for pid in subprocess.run(['pgrep', '-P', str(bench.pid)], capture_output=True, text=True).stdout.split() + [bench.pid]:
        line = open(f'/proc/{pid}/cmdline').read().replace('\0', '=')
        role = line.split('--role=')[1].split('=')[0] if '--role=' in line else 'gen'
        totals[role] += read_ticks(f'/proc/{pid}')
        for path in glob.glob(f'/proc/{pid}/task/*') if role == 'query' else []:
            try:
                totals[open(path + '/comm').read()[:4]] += read_ticks(path)
                totals['switches'] += int(open(path + '/status').read().split('\nvoluntary_ctxt_switches:')[1].split()[0]) / 10
            except OSError: pass
    return totals
previous = None
for line in bench.stderr:
    if 'jobs/s for' not in line: continue
    totals, now = read_totals(), time.time()
    if previous:
        words = line.split(':')[1].split()
        print(mode, *(f'{(totals[kind] - previous[kind]) * 10 / 1600 / (now - start):.2f}' for kind in ('query', 'toki', 'http', 'log', 'storage', 'gen', 'switches')), '|', words[3], words[7], words[11], words[13])
    previous, start, mode = totals, now, modes.pop(0) if modes else 'm0'
    apply_settings(mode)
print(bench.wait())
