# Alerting rules for Prometheus. They expect one scrape job for each cluster, whose name begins with "ebbtide".
groups:
  - name: ebbtide
    rules:
      - alert: EbbtideNoLeader
        expr: max by (job) (ebbtide_leading or 0 * up{job=~"ebbtide.*"}) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No controller leads"
          description: "Jobs iterate on, but nothing starts, resizes or recovers. Run `ebbtide services`."
      - alert: EbbtideControllerDown
        expr: up{job=~"ebbtide.*"} == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Controller {{ $labels.instance }} cannot be scraped"
          description: "Run `ebbtide services`, and read the controller's log."
      - alert: EbbtideStoreMemberDown
        expr: max by (job, member) (ebbtide_store_member_up) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Store member {{ $labels.member }} is down"
          description: "The loss of another could stop the store. Start it, on an empty disk if need be."
      - alert: EbbtideWarnings
        expr: ebbtide_warnings > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Controller {{ $labels.instance }} has warnings"
          description: "A disk may be full, or a store failing. Any command prints the warnings, and so does /health."
      - alert: EbbtideJobsNotSaving
        expr: max by (job) (ebbtide_jobs_not_saving) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} jobs cannot save"
          description: "A crash would lose their work since the last save. `ebbtide status JOB` gives the cause."
      - alert: EbbtideJobsLate
        expr: max by (job) (ebbtide_jobs_late) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} jobs are late, or will be"
          description: "`ebbtide list` gives the cause for each."
      - alert: EbbtideBootsFailing
        expr: sum by (job) (increase(ebbtide_boots_failed_total[15m])) >= 3
        labels:
          severity: warning
        annotations:
          summary: "Machines do not come up"
          description: "Each failed boot is billed. `ebbtide pool` gives the cause."
      - alert: EbbtideOrphansFound
        expr: sum by (job) (increase(ebbtide_orphans_total[1h])) > 0
        labels:
          severity: warning
        annotations:
          summary: "Machines were found that no launch accounts for"
          description: "They have been ended. If it recurs, look for a second copy of the cluster's directory that is running."
      - alert: EbbtidePoolFull
        expr: max by (job) (ebbtide_jobs_waiting) > 0 and sum by (job) (ebbtide_machines{state="up"}) >= max by (job) (ebbtide_machines_max)
        for: 1h
        labels:
          severity: info
        annotations:
          summary: "Jobs wait, and the pool is at its cap"
          description: "Raise the cap with `ebbtide pool --max-machines`, or let them wait."
      - alert: EbbtideSlowCommits
        expr: histogram_quantile(0.9, sum by (job, le) (rate(ebbtide_commit_seconds_bucket[5m]))) > 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Recording a decision takes over a second"
          description: "Every command and resize waits for that. Check the disks and the network of the record store."
      - alert: EbbtideControllerErrors
        expr: increase(ebbtide_errors_total[15m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "Controller {{ $labels.instance }} has recovered from a bug"
          description: "Its log has the traceback."
