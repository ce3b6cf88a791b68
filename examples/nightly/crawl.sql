-- Writes two nights of a synthetic crawl to crawl/, their differences to changes/, and seeds.csv. Run it with: duckdb < crawl.sql
CREATE MACRO format_url(page) AS 'https://site' || page // 100 || '.example/' || page % 100;

-- 200 sites have 100 pages each. One link in 20 may leave its site.
CREATE TABLE links AS
SELECT source, position,
  CASE WHEN hash('external' || source || '/' || position) % 20 = 0
    THEN hash(source || '/' || position) % 20000
    ELSE source // 100 * 100 + hash(source || '/' || position) % (1 + 11 * position)
  END::BIGINT AS target,
  hash('nofollow' || source || '/' || position) % 25 = 0 AS nofollow
FROM range(20000) pages(source), range(10) positions(position);

-- Each night lacks a different 1% of the pages, and has four rows without a target.
COPY (
  SELECT night, source % 4 AS shard, format_url(source) AS source_url,
    CASE WHEN source % 5000 > 0 OR position > 0 THEN format_url(target) END AS target_url, nofollow
  FROM links, range(1, 3) nights(night)
  WHERE source % 100 != 97 + night AND target % 100 != 97 + night
) TO 'crawl' (FORMAT parquet, PARTITION_BY (night, shard));

-- The links that only one of the nights has.
CREATE MACRO read_night(night_number) AS TABLE
SELECT source_url, target_url, nofollow FROM 'crawl/*/*/*.parquet' WHERE night = night_number AND target_url IS NOT NULL;
COPY (
  (SELECT *, 'added' AS change FROM (FROM read_night(2) EXCEPT FROM read_night(1)))
  UNION ALL (SELECT *, 'removed' FROM (FROM read_night(1) EXCEPT FROM read_night(2)))
) TO 'changes' (FORMAT parquet, PARTITION_BY change);

-- The home page of every tenth site. The last of them was not crawled.
COPY (SELECT format_url(page) AS url FROM range(0, 20001, 1000) pages(page)) TO 'seeds.csv';
