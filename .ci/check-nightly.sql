-- Checks the second night of examples/nightly, and its HITS scores, against their definitions.
CREATE MACRO assert_true(condition, name) AS CASE WHEN condition THEN name ELSE error('wrong result: ' || name) END;

CREATE TABLE edges AS
SELECT DISTINCT source_url AS source, target_url AS target
FROM 'crawl/night=2/*/*.parquet' WHERE NOT nofollow AND source_url != target_url;
CREATE TABLE ranks AS FROM 'night2/ranks/*.parquet';
CREATE TABLE trust AS FROM 'night2/trust/*.parquet';
CREATE TABLE distances AS FROM 'night2/distances/*.parquet';
CREATE TABLE communities AS FROM 'night2/communities/*.parquet';
CREATE TABLE hits AS FROM 'night2/hits/*.parquet';
CREATE TABLE seeds AS SELECT url AS id FROM read_csv('seeds.csv', header = true) WHERE url IN (SELECT id FROM ranks);

-- The L1 change of one more PageRank iteration.
CREATE MACRO measure_change(scores, sources) AS TABLE
WITH shares AS (
  SELECT target, value / count(*) OVER (PARTITION BY source) AS share FROM edges JOIN query_table(scores) ON id = source
), teleports AS (
  SELECT id, (1 - 0.85 * (SELECT sum(share) FROM shares)) / count(*) OVER () AS teleport FROM query_table(sources)
)
SELECT sum(abs(value - coalesce(received, 0) - coalesce(teleport, 0))) AS change
FROM query_table(scores)
LEFT JOIN (SELECT target AS id, 0.85 * sum(share) AS received FROM shares GROUP BY ALL) USING (id)
LEFT JOIN teleports USING (id);

SELECT assert_true(change < 1e-6, 'ranks') FROM measure_change('ranks', 'ranks');
SELECT assert_true(change < 1e-6, 'trust') FROM measure_change('trust', 'seeds');

SELECT assert_true(bool_and(value = IF(id IN (FROM seeds), 0, coalesce(expected, 9223372036854775807))), 'distances')
FROM distances LEFT JOIN (
  SELECT target AS id, min(value) + 1 AS expected
  FROM edges JOIN distances ON id = source WHERE value < 9223372036854775807 GROUP BY target
) USING (id);

CREATE TABLE host_links AS
SELECT split_part(source, '/', 3) AS source_host, split_part(target, '/', 3) AS target_host, count(*) AS weight
FROM edges WHERE source_host != target_host GROUP BY ALL;
SELECT assert_true(bool_and(expected.weight IS NOT DISTINCT FROM actual.weight), 'host links')
FROM host_links expected FULL JOIN 'night2/host-links/*.parquet' actual ON source = source_host AND target = target_host;

SELECT assert_true(count(*) = 200 AND sum(abs(value - 0.15 / 200 - received)) < 1e-6, 'host ranks')
FROM 'night2/host-ranks/*.parquet' JOIN (
  SELECT target_host AS id, 0.85 * sum(share) AS received FROM (
    SELECT target_host, value * weight / sum(weight) OVER (PARTITION BY source_host) AS share
    FROM host_links JOIN 'night2/host-ranks/*.parquet' ON id = source_host
  ) GROUP BY ALL
) USING (id);

-- Against breadth-first searches of up to 8 hops. The bound is three standard errors.
SELECT assert_true(count(*) = 200 AND sum(abs(value - exact)) / sum(exact) < 0.2, 'host centrality')
FROM 'night2/host-centrality/*.parquet' JOIN (
  WITH RECURSIVE paths(source, id, hops) AS (
    SELECT source_host, target_host, 1 FROM host_links
    UNION SELECT source, target_host, hops + 1 FROM paths JOIN host_links ON source_host = id WHERE hops < 8
  )
  SELECT id, sum(1 / hops) AS exact FROM (SELECT source, id, min(hops) AS hops FROM paths WHERE source <> id GROUP BY ALL)
  GROUP BY id
) USING (id);

-- Each site should be nearly one community, and a community should have few sites.
SELECT assert_true(avg((a.value = b.value)::INT) > 0.9 AND count(DISTINCT a.value) > 50, 'communities')
FROM edges JOIN communities a ON a.id = source JOIN communities b ON b.id = target;

SELECT assert_true(abs(sum(authority) - 1) < 1e-9 AND sum(abs(hub - coalesce(expected, 0))) < 1e-9, 'hits')
FROM hits LEFT JOIN (
  SELECT source AS id, sum(authority) / sum(sum(authority)) OVER () AS expected
  FROM edges JOIN hits ON id = target GROUP BY source
) USING (id);
