package mongodb

import (
	"slices"
	"strings"
)

// followed are the operators, stages and variables whose result the documents alone decide. Any other may read the clock, chance or the
// server's own state, as $currentDate, $sample and $collStats do, and so makes its answer a guess.
var followed = slices.Sorted(strings.FieldsSeq(`$$CURRENT $$DESCEND $$KEEP $$PRUNE $$REMOVE $$ROOT $comment $db $id $natural $ref $meta $
	$all $and $bitsAllClear $bitsAllSet $bitsAnyClear $bitsAnySet $elemMatch $eq $exists $expr $gt $gte $in $jsonSchema $lt $lte $mod $ne $nin $nor $not
	$options $or $regex $size $type $text $search $language $caseSensitive $diacriticSensitive
	$box $center $centerSphere $geoIntersects $geoNear $geoWithin $geometry $maxDistance $minDistance $near $nearSphere $polygon
	$addToSet $bit $each $inc $max $min $mul $pop $position $pull $pullAll $push $rename $set $setOnInsert $slice $sort $unset
	$addFields $bucket $bucketAuto $count $densify $documents $facet $fill $graphLookup $group $limit $lookup $match $merge $out $project $redact
	$replaceRoot $replaceWith $setWindowFields $skip $sortByCount $unionWith $unwind
	$abs $add $ceil $cmp $divide $exp $floor $ln $log $log10 $multiply $pow $round $sqrt $subtract $trunc $avg $sum $stdDevPop $stdDevSamp
	$bottom $bottomN $first $firstN $last $lastN $maxN $minN $top $topN $denseRank $documentNumber $rank $shift
	$allElementsTrue $anyElementTrue $arrayElemAt $arrayToObject $concatArrays $filter $indexOfArray $isArray $map $objectToArray $range $reduce
	$reverseArray $setDifference $setEquals $setIntersection $setIsSubset $setUnion $sortArray $zip $getField $mergeObjects $setField $unsetField
	$cond $ifNull $let $literal $switch $convert $isNumber $toBool $toDate $toDecimal $toDouble $toInt $toLong $toObjectId $toString
	$concat $indexOfBytes $indexOfCP $ltrim $regexFind $regexFindAll $regexMatch $replaceAll $replaceOne $rtrim $split $strLenBytes $strLenCP
	$strcasecmp $substr $substrBytes $substrCP $toLower $toUpper $trim
	$dateAdd $dateDiff $dateFromParts $dateFromString $dateSubtract $dateToParts $dateToString $dateTrunc $dayOfMonth $dayOfWeek $dayOfYear $hour
	$isoDayOfWeek $isoWeek $isoWeekYear $millisecond $minute $month $second $week $year`))

// isUnfollowed reports whether a field's name, or its value, is an operator or a variable of the server's that is not among those.
func isUnfollowed(name string, value any) bool {
	isUnknown := func(word string) bool {
		_, found := slices.BinarySearch(followed, word)
		return !found
	}
	variable, _, _ := strings.Cut(text(value), ".")
	isServers := len(variable) > 2 && strings.HasPrefix(variable, "$$") && 'A' <= variable[2] && variable[2] <= 'Z'
	return strings.HasPrefix(name, "$") && isUnknown(name) || isServers && isUnknown(variable)
}
