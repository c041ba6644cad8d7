# Scrapes every broker of one cluster. The key comes from
#   tidemark credentials add-key --directory DIR --name prometheus --access monitor --collections '*'
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidemark
    scheme: https
    tls_config: { ca_file: tidemark-ca.pem }
    authorization: { credentials_file: tidemark.key }
    static_configs:
      - targets: [broker-0.search.internal:7700, broker-1.search.internal:7700]
